# READ-8: four assumptions about the host

- **Found by:** An independent tester (a language model), by reading.
- **Fixed:** `aws.yaml` ran `mount-disks` as root with the user's `venv/bin` first in PATH (`tests/fleet/test_aws_machine_script.py`).
- **Partly fixed:** With swap space, a capture read, and so allocated, all of a sparse shared mapping. It now does that only while some swap space is in use (`tests/agent/test_resource_limits.py`).
  The mapping's `Swap` in `smaps` would be more exact, but no machine with swap was available, and a mistake would lose pages.
- **Open:** No RPM database is read, so on Rocky Linux any further package refuses a node. A fix must still accept the records of stored jobs, which list those files as local ones.
- **Open:** Any local user can bind the abstract names of a job's lock and of a core. That keeps a job from starting, or its ranks from being bound, and changes no result.
- **Test of the open parts:** `tests/known_issues/test_host_assumptions.py`
