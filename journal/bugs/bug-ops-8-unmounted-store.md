# An unmounted store became a new job

Found by an independent tester (a language model).

- **Symptom.** A spare created another `job.json` while the file server lacked the directory, and the running agents exited.
- **Cause.** Every agent creates a missing job directory.
- **Fix.** The server refuses that while nodes of the job try to write heartbeats. No directory is created below an unmounted entry of `/etc/fstab`.
- **Cost.** Other unmounted directories still look like a first start.
- **Test.** `tests/store/test_wrong_stores.py`.
