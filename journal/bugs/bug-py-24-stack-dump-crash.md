# PY-24: the stack dump of a slow step could crash the rank

- **Found by.** A developer, in a run with a long step.
- **Symptom.** A rank that had been in one step for 120 s was killed by SIGSEGV, in 1 of 9 dumps.
- **Cause.** `faulthandler.register` walks the frames inside a native signal handler, which can interrupt the interpreter while it builds one.
- **Fix.** A Python handler prints the stacks. Only if that has not run after 3 s, so that the rank is in native code, does a second signal use the native handler, for one thread.
- **Cost.** The stack of a rank in native code comes 3 s later, and lacks the other threads.
- **Test.** `tests/end_to_end/test_stack_dumps.py`.
- **Second fix.** An independent tester (a language model) found that the request, SIGUSR2, ran the program's own handler of that signal.
  It is now a real-time signal. Test: `test_stack_dump_does_not_call_handler_of_program`.
- **Third fix.** A rank that left native code just then could still crash. The native handler now runs in a child that shares the rank's
  memory, so a bad frame ends only the dump. Test: the case `native_handler`.
