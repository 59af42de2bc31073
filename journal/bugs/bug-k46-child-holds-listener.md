# A child of a killed rank stayed blocked

Found in the project's own records.

- **Symptom.** Once, a copy of a rank outlived its node, in a call that waited for the file monitor.
- **Cause.** Inferred from the code: a child keeps the filter's listener alive until it closes its copy, and other fork handlers ran before that.
- **Fix.** That handler is now registered before the rank's others.
- **Second cause.** `os.system` and `posix_spawn` run no handlers. A launcher kills a node's process group, but an `agent` had nothing that did.
- **Second fix.** The kernel kills the ranks' process group when the monitor, its leader, dies.
- **Cost.** As under `run`, a rank's background process ends with its agent unless it has left that group.
- **Test.** `test_forked_child_closes_the_listener_before_other_handlers_run`, `test_killed_agent_leaves_no_child_that_waits_for_the_file_monitor`.
