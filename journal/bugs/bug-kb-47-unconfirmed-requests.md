# KB-47: a coordinator's death delays requests, and leaves machines billed

It was a known limit.

**Cause.** The ledger did not say whether a request's command had run, so a successor counted on each until `--boot-timeout`. At the job's end, the other nodes released only their own machines.

**Fix.** A command's success is recorded. A successor repeats an unconfirmed request after 30 s, under a new name. The old name stays until `--boot-timeout`: its command may still run, and would create the machine after an early release.
If the final release is overdue, the first node to claim it in the ledger releases all machines.

**Test.** `tests/fleet/test_provisioning.py`.

**Cost.** One more version of the ledger for each batch of requests. A change of coordinator can add up to 32 surplus machines, within `--max-nodes`, until they are released as spares.
If no requested machine outlives the coordinator, nothing is left to release any.
