# KB-39, KB-46: waits of the coordinator without a bound or a message

Both were known limits. The tests are in `tests/simulation/test_bounded_waits.py`.

| Wait | Cause | Fix |
|---|---|---|
| A slow link between the only two nodes | A late copy was repeated only to a third node. | The store takes it once the job pauses, or after a quarter of `--max-loss`. A node whose upload is late too is evicted. |
| The store, after the coordinator's loss | Only the log can fence the old coordinator, so no bound is safe. | After three failure timeouts, the nodes say what they wait for. |
| A firewall before the coordinator | The node retried silently for 20 failure timeouts. | After three, it names the address, if the coordinator's heartbeat is in the store. |
| A firewall between the other nodes | Evictions for failing links had no limit, so nodes were replaced for ever. | They [count as losses](../giving-up-by-progress.md), and the job stops with that advice. |
| KB-39: a shadow under `--takeover live` | One whose lag neither rose nor fell ran until the notice's end. | It gets the 20 transfer times of any shadow, plus a load's timeout. |

The simulator shows the last row, but the cause of the runs in which KB-39 was seen was never confirmed.

**Cost.** The upload shares the link with the late copy. With one group and one spare there is no second bundle to compare with, so a node with a slow link is not evicted, and `status` names it.
