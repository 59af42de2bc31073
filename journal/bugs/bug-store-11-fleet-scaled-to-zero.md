# One machine scaled a running AWS fleet to 0

Found by an independent tester (a language model).

- **Symptom.** While S3 denied writes, a replacement that could not start ended the group.
- **Cause.** An old `status.json` counted as the end of the job.
- **Fix.** The script also connects to the nodes in that status. Scaling only on an outcome was rejected, since a fleet whose machines all fail would be billed forever.
- **Cost.** Up to 5 s on a failing machine. Tested only with a stub of `aws`.
- **Test.** `tests/fleet/test_aws_machine_script.py`.
