# CORE-801: a job hung after a file connection broke during a change of coordinator

Found by an independent tester (a language model), from a run of 1,000 nodes that stayed idle at step 0 after many agents had not run and another node had become the coordinator.

**How it showed.** On three nodes, the connection between two file servers was reset during an append, while the coordinator's agent was suspended. The next coordinator adopted the plan with no loss,
and the job never made another step. bba3f8ca hangs too. An agent that is suspended during a handshake ends such a connection as well. That this was the cause of the large run is not confirmed:
suspensions alone, at random times of the start-up of four nodes, caused no hang.

**Cause.** A call with an unknown effect waits for a rollback, and its link's failure was reported once. The report was lost if it went to a coordinator that was deposed before it acted, to one that still
waited for the hosts, or nowhere because the node was cut off. A rank in a file call counts as busy, so no deadlock was diagnosed. A rank that polls on a broken MPI connection is busy too.

**Fix.** The agent keeps such permanent failures for their generation, and reports them again after the first directive on each connection to a coordinator.
A connection that could not be opened is tried again, so its failure is not kept.

**Test.** `tests/simulation/test_broken_links.py`.
