# KB-19: under `--cpu-level`, CPUID reset the action and the mask of SIGSEGV

Recorded with the virtual CPU. A thread that blocks all signals, as libraries' workers do, removed the process's handler.

- Cause: The kernel resets a blocked or ignored signal before it reports a fault.
- Fix: The tracer records each action of SIGSEGV, and sets it again after such a CPUID. A reset handler also proves that the thread had blocked the signal, unless another thread faults at that moment.
- Test: `tests/tracing/test_fault_actions.py`.
- Open: Without a handler, the signal stays unblocked in that thread (`test_cpuid_keeps_the_action_and_the_mask[blocked]`). Only a query of the mask or a sent SIGSEGV can tell.
  The tracer would need a stop at each `sigprocmask` and `sigreturn`, also in single-threaded ranks. Another thread's real fault between the reset and its repair still ends the process.
