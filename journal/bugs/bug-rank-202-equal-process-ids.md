# RANK-202: the ranks of all nodes had the same process ids

Found by an independent tester (a language model): one rank of each node shared `scratch.PID`.

- Cause: Each sandbox is a PID namespace, whose ids start at 2.
- Fix: Each group starts at its own share of the first 32,000 ids, which every node's `pid_max` permits. A group that starts more processes than its share can reach another's range,
  as the machines of a real cluster do.
- Test: `test_ranks_of_all_nodes_have_distinct_pids`
