# CORE-1, MPI-4, STORE-19: a lagging rank completed no rehearsal

- **Found by.** An independent tester (a language model).
- **Symptom.** With uneven ranks each rehearsal ended with a false report of an unreceived message, and hidden state gave wrong output.
- **Cause.** The forked replica kept the engine's messages for the rank's next step.
- **Fix.** The replica detaches its endpoint after its isolation, when its epoll set and shared memory are no longer the rank's.
- **Cost.** None.
- **Test.** `test_rehearsal_finds_hidden_state_despite_early_message` and
  `test_hidden_state_is_found_on_rank_that_lags_behind_its_neighbour`.
