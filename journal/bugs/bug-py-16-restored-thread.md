# PY-16: a restored instance of a `Thread` subclass stopped the job

- **Found by:** `test_finished_instance_of_thread_subclass_survives_reclaim`, whenever a checkpoint closely followed the takeover.
- **Symptom:** "no checkpoint can hold a value of the type method".
- **Cause:** The restored thread got a process's `close` and `exitcode`. The next checkpoint took them for the program's attributes, and they hid the subclass's own.
- **Fix:** An instance of a subclass gets only its saved attributes.
- **Cost:** None.
- **Test:** `test_restored_instance_of_thread_subclass_can_be_saved_again`
