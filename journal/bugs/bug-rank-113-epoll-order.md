# RANK-113: a restore changed the order of ready epoll events

Found by an independent tester (a language model).

- Cause: The targets were registered in the order of `fdinfo`, and the ready list was not saved.
- Fix: The capture reads the events, which leaves level-triggered ones in their order, and arms one-shot targets again. The restore registers the ready targets in that order.
- Test: `test_states_of_one_kind_are_exact[epoll]`.
- Open: A target that the program has drained since its last wait stays in the kernel's ready list, and keeps that position if it becomes ready before the next wait. `fdinfo` does not show the list, and both
  `poll` and `epoll_wait` drop such entries without reporting them. Only making each target ready would reveal the order, which is impossible for most kinds without changing them.
  `test_drained_epoll_targets_keep_their_order` shows it.
