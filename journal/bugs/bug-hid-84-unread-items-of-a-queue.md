# HID-84: unread items in a queue or a pipe of `multiprocessing` were lost

- **Found by.** An independent tester (a language model).
- **Symptom.** With `forcing = results.get(); requests.put(month + 1)`, a replacement read the reply to its own step 0, and the final state was
  wrong with exit code 0. Results that were read after `job.run` lacked those from before the fault.
- **Cause.** Nothing saved or examined the data in a `Queue`, a `Pipe` or a manager's queue.
- **Fix.** A checkpoint waits up to 30 s until the channels that variables reach have no new items, and otherwise stops the job with the
  channel's name. So does a read of an item from step 0. A rollback with unread items relaunches the ranks. The items are not saved, since
  they are pickles, which no checkpoint holds.
- **Cost.** A checkpoint waits for a worker's backlog. A program whose unread items are harmless needs `--ignore-check variables`.
- **Test.** `test_unread_items_stop_job` and the two tests after it in `tests/rank/test_shared_objects.py`.
- **Still open.** An independent tester (a language model) showed that harmless items stop the job too: acknowledgements, a monitor's samples
  and tokens. The stop stays, since nothing tells them from results, whose loss was silent. Test: `test_harmless_object_is_accepted`.
- **A hang of the tests.** One run of that file hung beyond its timeout; the cause was not identified. The tests forked managers and left
  feeder threads and a resource tracker in the pytest worker. Each now runs in a new interpreter, whose process group is killed (`tests/isolation.py`).
