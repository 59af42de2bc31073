# KB-2, KB-4, KB-20, KB-21, LAB-2: steps or a commit were lost although the copies fitted into the notice

**Found by** the simulator (KB-2, KB-20), by reading (KB-4), an independent tester (a language model; KB-21), and a run on 64 machines (LAB-2).
All figures below are simulated. The tests are in `tests/simulation/test_notice_slack.py`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| KB-20 | Seed 30202006 repeated steps: it uploaded an older checkpoint for 15 s of a notice of 21 s, although three copies of 6 s fitted. | The estimate counted as many copies for the commit as for the hold. It needed one, not two. | It counts the bundles that lack a safe copy. |
| KB-21 | A notice to a node and its partner often rolled back. | The commit's copy avoided the group's standby, so the hold's was a second whole bundle. Without a standby its target was arbitrary. | Both go to the same node, so the hold needs only its changed pages. With half of them changed, 22 s suffice for 40 GB. |
| KB-2 | A commit was lost when half of a job was reclaimed in 3 minutes. | Bundles of groups without a node were repaired to their holder's partner, so they collected on pairs. | In a burst they go to the node that shares the fewest groups with the holder. Of the runs with 26 nodes, 2 of 37 lost a commit before, and 0 of 40 now. One of those rolls back to its commit. |
| KB-4 | A receiver that had just become slow kept a commit's only copy. | Nothing replaced a running first copy. | A late copy of a commit is repeated to another node, from the other holder if that is idle. The first one goes on. |
| KB-4 | A new coordinator ordered no copy for a failure timeout. | It waited for a node that had been reclaimed silently. | Directives name the notices that are about to end, and it waits for those nodes only for a reconnection. |
| LAB-2 | A squeeze's hold committed 1.2 s before the first kill, after two abandoned checkpoints. | The margin followed the nodes' best rates, but a commit waits for its slowest copy: 50 to 76 s against 21.5. | With several notices the margin is at least twice the longest recent replication, up to 75% of the notice. No optional checkpoint starts that the hold would replace, and one of usual duration is not overdue. |

## What failed

- Repeating a hold's late copy. Its bundle has one source, and if that is the slow end, the second copy halves the first one's rate. A copy that would have ended 20 s before the deadline missed it.
- A margin from finished checkpoints only. The checkpoint that shows the slow link is the one that has not finished, so its age counts too.

## What remains

- If every page changes, the commit and the hold are two whole bundles on one link, 26 s for 40 GB at 25 Gbit/s. Sending only the hold would risk confirmed data for unconfirmed steps.
- A running checkpoint is still abandoned when a later notice brings the hold forward. LAB-2 has not been run again on real machines.
- A hold's copy from a node that becomes slow only after the hold has begun can miss the deadline.

**Cost.** A burst of notices without replacements pauses the job earlier: by up to 75% of the notice, where copies are that slow.
