# OPS-24: SIGTERM to all processes of a node changed a Python program's output

- **Found by:** An independent tester (a language model).
- **Symptom:** The file of a step's `os.system` was missing, with exit code 0. A program's own handler ran, and changed the state or ended the run.
- **Cause:** The rank discarded the signal and went on, although its child had died of it.
- **Fix:** The ranks' parent blocks SIGTERM, so a pending one shows that the whole node got it. The program's handler is then skipped. A rank that has a child, or has reaped one since its last piece, ends and rolls back. At first that counted as the program's crash, so three such notices in a row failed the job, as another tester found. A group's first crash on a warned node no longer counts.
- **Cost:** Such a notice repeats the steps since the last commit. A SIGTERM that the program sends to itself reaches its handler 0.5 s later.
- **Second fix:** A handler of native code or of `asyncio` still got the node's signal. After set-up and after each step, a native handler is now put behind the same filter, at one system call per step, and the event loop's dispatch is filtered too.
- **Third fix:** A native handler cannot be filtered in the step that installs it. If the node has got the signal by that step's end, or 0.5 s later, the rank ends and rolls back. A handler that the step removes again shows at the next capture: the node has got the signal, but within 3 s the filter has not.
- **Test:** `tests/end_to_end/test_node_signals.py`
- **Regression:** A tester found that a forked child then survived `terminate()` under `faulthandler.register(SIGTERM, chain=True)`, so the step hung. A child gets the default action again. Test: `test_child_of_rank_with_native_handler_can_be_terminated`.
- **Regression,** found in a review: a forked child then lost every native handler. It now keeps any but `faulthandler`'s, and a chained call ends it. Test: `test_forked_child_keeps_the_native_handler`.
- **Regression,** found by an independent tester: a step that ignored SIGTERM for a time rolled back. The check at a capture now ends once the program sets `SIG_IGN`.
- **Race,** found by CI under load: if a checkpoint preceded the step that removes its handler, the digest of the changed state was stored before the next capture. The exact repetition then differed from it, and the job failed. The check now precedes each digest too. The case `1ms` of `test_native_handler_that_the_step_removes_again_does_not_change_the_result` failed in 10 of 10 runs without that.
- **Regression,** found by an independent tester: a rank that blocks SIGTERM for a thread in `sigwait` could not end itself, so the job hung for the whole notice. It now unblocks the signal first, and rolls back, since its thread has got the signal. Test: `test_thread_in_sigwait_does_not_hang_the_job`.
