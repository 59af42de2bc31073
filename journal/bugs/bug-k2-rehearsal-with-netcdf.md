# K2: the rehearsal gave up if a step wrote NetCDF or used a thread, and compared no output

- **Found by.** The project's own records.
- **Symptom.** Hidden state gave a wrong final state or wrong files.
- **Cause.** The replica's filter ended it at any native open for writing, `clone` or wait on a futex. What it wrote was dropped.
- **Fix.** Output files are copies in memory, also for native code through a handler of SIGSYS. Threads are allowed, and pools and queue
  workers start again. A restored replica's files are compared with a control's. A second control has distorted clocks, which shows the files
  that depend on the time. The control is forked in advance, since a difference may not recur, and one that it does not
  explain stops the job. Only a completed rehearsal verifies a resume from 0.1.0.
- **Cost.** A second copy of the rank in each rehearsal. A program that writes output has two more rehearsals, each with three copies of the rank, which waits for their replay.
- **Test.** `tests/hidden_state/test_rehearsal.py`.
- **Second fix.** A replica cannot start a process, which the file monitor could not tell from the rank's own. It now gets the recorded
  results of `os.system` and of `subprocess.run`, `call` and their wrappers.
  Test: `test_remaining_hidden_state_is_exact_or_stops_job`.
- **Third fix.** The recording moved to the methods of `Popen` and to its pipes, which covers every wrapper, and to `Pool.map` and
  `ProcessPoolExecutor.submit`. GCC's OpenMP starts new threads in a replica once its thread-local data is cleared. A first version
  recorded futures after the steps, when `Executor.map` had already emptied their results. It costs up to 64 MiB during a rehearsal.
  Test: `tests/hidden_state/test_rehearsed_children.py`.
- **Still open.** A step that forks, or talks to a worker process through its own pipe, has no rehearsal, and the job says so. To stop such a
  job was rejected, since nearly all such programs are correct.
