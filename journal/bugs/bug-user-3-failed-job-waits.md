# USER-3: a failed job waited 10 minutes for a lost node

Found by an independent tester (a language model), with OpenFOAM. `run` showed only "stopping", and a second Ctrl-C then reported the job as stopped.

- Cause: The groups exchange their manifests of `failures/` through the store, and each waited 600 s for a group whose loss the coordinator knew. The diagnosis came only with the outcome.
- Fix: Each node reports the groups whose files it uploads, and the directive names those that no node does. A wait for such a group ends after one more listing. That also covers a group whose own upload has failed.
  If the outcome takes over 2 s, the launcher or the coordinator prints the diagnosis first. `status` has `is_failing`, and a second Ctrl-C keeps the failure.
- A group that was lost after its manifest left its share missing without a message. The groups now also wait for each other's end, and report that.
- Not built: An upload of what the other groups have. A directory's entries are spread over all groups, so a part of the manifests names no complete path.
- Test: `test_diagnosis_precedes_the_files_and_no_node_waits_for_a_lost_group`. The tester's job ends 18 s after the kill, most of which is its slow store.
