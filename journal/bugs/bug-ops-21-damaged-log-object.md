# OPS-21: one damaged object ended `logs` and `report`

- **Found by:** An independent tester (a language model), as a lead.
- **Symptom:** `logs` showed nothing after a truncated batch, and `report` wrote no page.
- **Cause:** A decoding error was fatal. An event segment that was empty or cut at a line's end was not noticed at all.
- **Fix:** `logs` marks the gap, shows the rest and exits with 1. `report` and `plan` skip the segment with a warning, and the page lists it. A segment's size is compared with its key; `check` refuses a short one.
- **Cost:** None.
- **Test:** `test_logs_and_report_continue_after_a_damaged_object`
