# K11: a step's thread in a finite loop was taken for a timer

- **Found by:** A review (by a language model) of a test that had become weaker.
- **Symptom:** A daemon thread that a step started slept in a loop and then wrote a file. After a reclaim the files of the last steps were missing, with exit code 0.
- **Cause:** To accept monitor threads, every thread that slept in a loop was exempted from the wait at once.
- **Fix:** It is exempt at once only in a function that cannot return. Otherwise it is awaited, and exempt if it still loops after 30 s.
- **Cost:** A step's monitor thread whose loop has an exit delays one checkpoint or restore of each process by 30 s. Output is still lost from a thread that loops for longer before its first write.
- **Test:** `test_thread_that_sleeps_in_a_loop_before_it_writes_is_awaited`
