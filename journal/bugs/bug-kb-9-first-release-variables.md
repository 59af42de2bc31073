# KB-9: a `bf84b0a` checkpoint lacks what changed outside `state` (open; it cannot be decided)

- **Found by.** The upgrade's design review.
- **Symptom.** Wrong bits if native state changed, or a variable changed only before the checkpoint. That release's manual forbids both, and its own resume gives the same wrong bits.
- **Test.** `test_first_release_job_with_a_variable_that_changed_only_earlier`, which is expected to fail.

## Why no fix exists

Take a program whose step 5 sets a global variable if a value of `state` exceeds a limit, and two runs of which only one exceeds it. Let both have the same `state`
at the checkpoint, for example because a later step resets that value. The piece has only `state`, the output and the generators, so the two pieces are equal, and the
correct continuations differ. No function of the piece can be right for both, or refuse only one.

Only the steps before the checkpoint have the information. To repeat them all is `--fresh`. To refuse every such job protects nobody: the jobs that follow the manual would lose
the upgrade, and the release that finished the others would compute the same wrong bits. Later changes of variables and of input positions are detected
([OLD-2](bug-ops-116-old-2-first-release-offsets.md)).
