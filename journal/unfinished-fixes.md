# Fixes that are not yet in the product

These commits are in the history, but none of their source is in the tree. Their bugs are in the README's known issues.

| Commits | Bugs | State |
|---|---|---|
| `c9f06b7`, `b390188` | K1, K2, K12, TOOL-3, TOOL-4, OPS-2; tests on running jobs and the manual for PY-13 to PY-19 | See above. One test of `verify` still expects native memory to be unsaved. |
| `005e69c` | Boundaries, inputs and the working directory of compiled models | Lacks `RankSpecification.input_names`. |
| `ebc4a3e`, `a1c7e33`, `6033449` | K14, K32, EXEC-22 | Lacks its changes to `model_runner.py` and `run_directory.py`. |
| `77fef51` | PUB-10, and the test of K34 | Its tests pass, but it also changes the client. |
