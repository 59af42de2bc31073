# K1: a library that starts threads was not saved

- **Found by.** The project's own records.
- **Symptom.** A sum in a C++ library that uses `std::thread` started again after a reclaim, with exit code 0.
- **Cause.** Any library that can start a thread was omitted.
- **Fix.** It is omitted only if it also imports a function with which a thread can wait for work. Captures and restores wait for the
  threads of the others. The handle of a thread that has ended is restored as that of a new one, so a later step can join it.
- **Still open.** A pool. Its threads' stacks and the kernel's wait queues belong to its memory: with a restored condition variable or
  generation counter, a waiting thread misses its next task. To refuse every such library would stop those that keep nothing.
- **Cost.** A checkpoint waits for the threads, and one that runs for 120 s after its step stops the job.
- **Test.** `test_library_with_threads_survives_reclaim`.
