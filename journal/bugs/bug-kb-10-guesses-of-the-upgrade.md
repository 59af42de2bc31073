# KB-10: the upgrade guessed by name and by idle threads

- **Found by.** A review of the code.
- **Symptom.** An edited example lost its variables, and was replaced by the present one. A thread that waited for the network or a timer descriptor counted as idle, and so did tqdm's by its class.
- **Cause.** The module's name decided, and any wait without a timeout.
- **Fix.** The digests of the released sources identify an example, and an edited one is a changed program. tqdm's thread is ended. A wait on descriptors is idle only if they are anonymous pipes, Unix sockets or the like.
- **Cost.** A job with a thread that waits for the network stops after 60 s, and needs `migrate --finish`.
- **Test.** `test_edited_example_is_not_taken_for_the_released_one`, `test_thread_that_waits_for_an_outside_event_is_not_idle`.

What remains is a thread that another rank's background thread wakes through a Unix socket or a new connection. Its state equals that of a worker that waits for a later step's request, and a piece records nothing about threads, so no test can tell them apart. Refusing both would refuse every thread pool. The releases' own resume waited for no thread.
