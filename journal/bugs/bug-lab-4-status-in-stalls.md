# LAB-4: `status` kept an ended problem, and was silent in stalls

Found in a run on 64 machines: "lacks room" stayed for 12 minutes, and stalls of 20 to 70 s showed "running" with no message.

- Causes: A node reports a refused copy until its checkpoint is released, which a long flush delays. A switch and a hold had no message.
- Fix: Only a refusal of a copy that is still ordered is shown. A switch and a hold are named.
- Tests: `tests/simulation/test_status.py`
