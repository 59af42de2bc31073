# OPS-102, OPS-104, OPS-107: an extension reread an input, or wrote into the wrong file or over its records

Found by an independent tester (a language model).

- Cause: Only the shared files that were open at the boundary were recorded, and they were paired by suffix.
- Fix: `job.run` records every descriptor of a regular file with its position, and the boundary compares them. A file continues only the one that the source's set-up opened at the same
  path, also if a step has renamed, removed or closed it. A file that a step has opened, or closed inside a library, is refused by name. Files of the installed software are exempt.
- A pipe has no offset that the rank can read. Standard input counts as unread by the steps only if the pipe was complete at `job.run` and has the same rest, or if nothing was read at all.
- Cost: One copy of the process at `job.run` if a file is open. An output whose name has the time of the start now begins a new file.
- Tests: `tests/archive/test_open_files.py`
