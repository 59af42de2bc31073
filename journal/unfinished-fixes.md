# Fixes that are not yet in the product

These commits are in the history, but none of their source is in the tree. Their bugs are in the README's known issues.

| Commits | Bugs | State |
|---|---|---|
| `005e69c` | Boundaries, inputs and the working directory of compiled models | Lacks `RankSpecification.input_names`. |
| `ebc4a3e`, `a1c7e33`, `6033449` | K14, K32, EXEC-22 | Lacks its changes to `model_runner.py` and `run_directory.py`. |
