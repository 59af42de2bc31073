# CORE-602, CORE-603, CORE-606: printed text in moves and store outages

**Found by** an independent tester (a language model). The last row is from its reading of the code.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CORE-602 | A node that got its former ranks again printed 235 of 700 lines twice. | It kept its filter, which lacked the other nodes' lines. | Each new instance reads the stored logs. The node keeps its filter only if they have nothing newer. |
| CORE-603 | Under `tideover run`, ranks that printed 0.6 MB/s blocked 7 s after the store began to hang. | The launcher never answered a request to confirm their text. | It declines after 1 s, and then at once until a write succeeds. The agent keeps the text. |
| CORE-606 | One line of 20 MiB on a node without the store blocked all commits. | Its batch exceeded the limit of a frame to the coordinator. | A batch travels in parts of 2 MiB. |
| None | `logs` would lack the lines of a takeover's source. | In a store outage only the coordinator had them. If that is a spare, its loss causes no rollback. | A node with ranks gets them too. |

**Tests.** `tests/agent/test_text_handover.py`.

**Cost.** If a write of the launcher takes over 1 s, the agents write that text too. `logs` shows it once.
