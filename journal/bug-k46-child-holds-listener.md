# A child of a killed rank stayed blocked

Found in the project's own records. Fixed in part.

- **Symptom.** Once, a copy of a rank outlived its node, in a call that waited for the file monitor.
- **Cause.** Inferred from the code: a child keeps the filter's listener alive until it closes its copy, and other fork handlers ran before that.
- **Fix.** That handler is now registered before the rank's others.
- **Still open.** `os.system` and `posix_spawn` run no handlers, so a node that is killed during their `execve` can leave the child behind.
- **Test.** `test_forked_child_closes_the_listener_before_other_handlers_run`.
