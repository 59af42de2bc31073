# HID-8: a checkpoint waited for a pending timer or an idle worker

- **Found by.** An independent tester (a language model).
- **Symptom.** A watchdog `threading.Timer` fired at the first checkpoint. A writer thread that waited on a queue stalled the job for 30 s.
  A finished instance of a `Thread` subclass stopped a restored rank.
- **Cause.** Every non-daemon thread in a variable was joined, and only the exact class could be saved.
- **Fix.** Such a thread is not awaited, and each process keeps its own, so that it can still cancel it. A subclass is saved with its attributes.
- **Cost.** None.
- **Test.** `test_checkpoint_does_not_wait_for_watchdog_timer` and `test_finished_instance_of_thread_subclass_survives_reclaim`.
- **Second fix.** An independent tester (a language model) found that `while is_running: print(...)` in a thread of step 0 stalled each new
  process for 30 s, since its function can return. A loop that only prints is now a timer.
  Test: `test_thread_that_only_prints_until_a_flag_changes_is_a_timer`.
- **Third fix.** Another tester found that the second lost the files of a `for` loop that moves them and prints. A timer now has no `for` loop,
  and uses only modules such as `time`. A monitor's exemption also hid a poller whose `get` is in a function that it calls; those functions now count.
