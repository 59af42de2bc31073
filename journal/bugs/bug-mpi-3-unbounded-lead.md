# MPI-3: a rank that only sends ran ahead without a bound

- **Found by:** An independent tester (a language model).
- **Symptom:** A forcing reader ran thousands of steps ahead. Commits stopped, its receivers grew by 700 MiB in 20 s, and a full notice lost 12 minutes.
- **Cause:** A waiting rank buffers messages of any later step, and a cut is ahead of the fastest rank.
- **Fix:** `rank/flow_control.py` ends some steps with a reduction over all ranks, which also agrees on the next such step from the time and the bytes since the last. That step is in the piece, and the result is in the receive log, so shadows and replicas follow it.
- **Rejected:** Acknowledgements per link, on paper: they do not bound a rank that does not communicate. A step limit from the coordinator would add traffic to every idle second.
- **Cost:** One small reduction per 64 steps, or per step if a step takes over half a second. If steps suddenly become slow, one interval still has up to 64 of them.
- **Test:** `tests/comm/test_flow_control.py`
