# KB-42: on one machine, a bound address makes a takeover wait for a commit

Open. Found in the tests of [bursts](../bursts-and-storms.md). The frozen source holds the abstract name or the port, so the standby loads only after a commit has let the source end. No step is repeated, and the message says "after a pause".

These were reasoned about, and not built:

| Option | Problem |
|---|---|
| The standby binds at its thaw, when the source has ended | Connections to the address cannot be restored before it. An unbound stream socket polls as hung up, which gives an epoll instance an event that the program never had. A capture before the thaw would save it unbound. |
| End the source once the switch is captured | The loss of the standby would then cost a rollback, where the source now goes on. |
| A network namespace for each sandbox | The ranks' connections to the outside would need a proxy. |

Test: `test_takeover_of_a_group_with_a_host_address_needs_no_commit`, an expected failure.
