# After `job.run`, overwriting another rank's file was dropped or failed the job

Found by independent testers (language models).

- **Symptom.** Emptying the file left its old contents, with exit code 0 (OUT-1). Writing to it was reported as a conflict (OPS-3).
- **Cause.** A truncating open never asked for other holders, so that ranks can write equal files at the same time.
- **Fix.** The agent counts the barriers after `job.run`. A rank acquires a file that its holder completed before an earlier barrier. Emptying a step's file without a barrier is an error.
- **Cost.** A request to the agent per barrier after `job.run`. A new file after such a barrier makes rank 0's node collect all paths.
- **Test.** `tests/end_to_end/test_job_outcomes.py`.
