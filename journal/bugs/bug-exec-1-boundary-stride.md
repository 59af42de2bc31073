# EXEC-1: minutes passed without a boundary

- **Found by:** An independent tester (a language model).
- **Symptom:** After many fast collectives a notice expired and the job rolled back by 12 minutes, while `status` showed 4.4 s at risk.
- **Cause:** The count of collectives until the next test for a boundary was extrapolated from the last interval. The time at risk was a step count times an average.
- **Fix:** The ranks compare their clocks after every collective. While the job runs, the time at risk is the time since the newest commit was captured or the ranks resumed.
- **Cost:** One more reduction of a byte for each collective of all ranks.
- **Test:** `tests/compiled/test_boundaries.py`, `test_first_slow_collective_after_many_fast_ones_is_a_boundary`; `tests/simulation/test_operations.py`, `test_work_at_risk_does_not_depend_on_the_estimated_step_time`
