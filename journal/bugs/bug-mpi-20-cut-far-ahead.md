# MPI-20: with a rank that only sends, a cut was over 1,000 steps ahead

- **Found by.** An independent tester (a language model).
- **Symptom.** Commits were 23 s apart, and 6 of 8 notices of 10 s rolled back. So did a notice just after steps had become slow.
- **Cause.** The sender ran 64 steps between two barriers. Its mean step time, from which the cut's margin comes, decayed to microseconds, and the receiver was 64 steps behind however slow those became.
- **Fix.** A rank's wait in the barrier gives its lead, and the interval shrinks until that is 2 steps or 5 ms. The mean then includes the waits.
- **Cost.** Ranks that do not wait for each other and have unequal step times synchronise every few steps, instead of every second. Coupled programs are unaffected.
- **Test.** `test_lead_of_fast_rank_is_bounded`.
