# STORE-12: progress text that ends in `\r` got a node declared lost

- **Found by:** An independent tester (a language model).
- **Symptom:** Steps slowed down until the agent missed its heartbeats.
- **Cause:** The rank and the agent copied the whole unfinished line in every step.
- **Fix:** Both append to it. A line with carriage returns ends at the first step boundary past 64 KiB, which is the same in every repeat. Other lines stay whole.
- **Cost:** Progress text has extra newlines.
- **Test:** `test_progress_text_without_newline_is_bounded`
