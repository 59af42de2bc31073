# Binding a rank that is an image

## Problem

A Python rank used to bind its own main thread, and patched `threading`, `subprocess` and `os` to let go first (see quiet-agents.md for the gain).
A rank in a sandbox runs no code of ours that could do so.

## Options

- **Bind at the launch, as Open MPI does.** Every thread and child inherits one CPU, so a worker pool is serialised. The image then holds
  the binding, and two jobs on a machine can restore onto the same core. And `sched_getaffinity` would depend on whether a core was free, so
  a program that sizes its work by it could give other bits in another run. Rejected without a measurement.
- **The supervisor binds, and the tracer hides it.** Chosen. The filter reports `sched_getaffinity` and `sched_setaffinity`, before which the
  binding ends. The tracer sees each new thread before its first instruction, and gives it all CPUs. A freeze ends all bindings, so no image has one,
  and a restored group binds by its new node's rules. The reservation and the test for a contended core are the old ones.

A first sketch released the binding at the call's entry only. The periodic check could then bind again before the kernel ran the call. The call now
has an exit stop, and a thread in it is not bound.

Measured: `/proc/self/status` of a rank showed one CPU before and after a takeover, while its children and `sched_getaffinity` showed all four.
That file and `sched_getcpu` are what still shows a binding. The gain in step time was not measured again.
