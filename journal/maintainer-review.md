# Review of the source for maintainability

A model that wrote none of the source read it, with a duplicate detector and `vulture`.

The findings in `rank`, `comm`, `node` and `output` are in `results-outside-the-contract.md` and `outside-files.md`, those in compiled
models in `compiled-trial.md`, and those in the tests in `suite-time.md`. `node` and the state encoding were split into
subpackages. `node/provisioning`, `node/notices`, `comm/unsupported.py` and `comm/dtlib.py` were not read.

## `protocol`, `store`, `analysis`, `cluster`, `cli` and the top-level modules

### Bugs

| Finding | Consequence | Fix |
|---|---|---|
| A coordinator took its pending record as durable when a survey saw it. The simulator reproduced that order without any fault. | It could release the previous checkpoint, and a power loss of the store could then remove the new record. | Only the append's reply confirms a record. |
| The file server showed any object before its directory was synced. | The same for a rival's record, a bundle's index and an output file that a publisher skips as present. | Reads and listings wait for that key's sync. Heartbeats are exempt. |
| `agent --fresh` discarded a stopped, interrupted or finished job. | A replacement or a Slurm requeue with the first agent's command line deleted the checkpoints or the output. | It is refused if the job has a checkpoint and is stopped or interrupted, or if the run id is not new. |
| An intermediate publication on S3 copies a staged object, and S3 limits a copy to 5 GB. Found by reading. | A larger file would be uploaded again and again, and the group's later chunks would wait for it. | Such a file waits for the final publication. |
| An upload had at most 10,000 parts of 8 MiB. Found by reading. | A job with an output file above 83 GB could never finish. | Parts grow on S3, and the file server takes 500,000. |
| Deleting a job removed `job.json` before the log. | After an interruption, `--fresh` refused the prefix as "not a tideover job". | Records without a job are ignored there. |
| Names in `checkpoints/` and `rank-logs/` were parsed without a check. | An `.nfs0001` file or a `.snapshot` directory raised an exception in the coordinator or in `logs`. | Foreign names are ignored. |
| Three functions decided whether `--store` is a directory, with three rules. | `--store run-10:30` worked for `run`, but `status` could not find its only job. | One function. |
| Invalid UTF-8 in a record was not caught. | A traceback that did not name the object. | It is reported as corrupt. |
| `seconds_at_risk` was steps times the average step time. | After one slow step, a run of 49 s showed 2 m 56 s at risk. | The time since the committed cut bounds it, if the coordinator made that cut. |

The two size limits are tested with reduced constants, and not at full size or on Amazon S3. The file server
completed one upload of 100,501 parts of 256 bytes.

Two other fixes for the early visibility were rejected. A sync after each survey adds a write per node to an
election, which has saturated the file server before (`separate-machines.md`). Hiding an unsynced object would make
one that is being replaced look absent.

Letting a replacement with `--fresh` resume the job, in place of the refusal, was rejected too: a user who has
changed an undeclared input file would get the old run's results.

### Earlier open items

| Item | State |
|---|---|
| An interrupted `stop` is lost with its node | Already fixed and tested: every node repeats the request. |
| The transfer estimate is 2 to 3 times too high after overlapping takeovers | Already corrected for concurrent fetches, which now has a test. A busy source still raises a sample, and the lowest of three is used. |
| The longer wait of a leader that knows no host had no test | Tested: 5 s at 2 nodes, 14.5 s at 1,000. |
| A replacement fetches superseded bundles | Left. The previous commit gets a new second copy when its holder is about to go, as P1 requires. That can delay the hold's record, but it yields to the first copies, which are all that must beat the deadline. |

### Structure

- `store/file_server`, `analysis/checker` and `cluster/faults` are packages.
- The coordinator's cut schedule, retention and capacity wait have their own modules. The histories of 300 simulated
  seeds were identical before and after.
- `cli/status.py` and `cli/run.py` no longer hold the helpers of other commands, and commands have verb-noun names.
- The report and the plan share a base template and a Jinja environment. Both pages were byte-identical before and after.
- Logic that was written twice: the job's step, the order of members, the transfer timeout, the rewriting of a command's
  signature, the options that only the command line accepts, and the tests for an ended job and a failed instance.
- Dead code: the options `force` and `yes`, which do not exist. No comment kept a diary.

### Left as it is

| Finding | Reason |
|---|---|
| On S3, a copy that the service has started cannot be cancelled. If its node is lost, it could land after the final write of that file. | It needs a conditional copy, which obstore lacks. The final writer must first download and upload the whole file, which should take longer. `docs/store.md` states the limit. |
| A directory that is used without the file server still shows another node's object before the sync. | The next record syncs the log's directory. For an index it relies on the file system: ext4 and XFS commit in order, and NFS renames synchronously. Not tested with a power loss. |
| `units.py` and the check of Signature Version 4 are written by hand. | The parsers refuse ambiguous input such as `5` or `1Gb`. botocore would be a large dependency for 40 lines. |
| `read_events`, `CommitLog.read_all` and `check_history` have no caller in the package. | Tests, the simulator and benchmarks all use them. |
| The detector's other pairs in these packages. | They are imports, constructors, and lists of messages or options. |
