# PY-42: an `until` that communicates failed with a message about a later step

- **Found by.** The project's own records.
- **Symptom.** "Rank 1 is in step 9 and has not received the message of a allreduce(op=SUM) call by rank 0, sent in no step."
- **Cause.** `until` runs between two steps, and only the receiver's check for late messages noticed the call.
- **Fix.** The endpoint refuses every call while `until` runs, and the error says where to make it. A job with one rank is exempt.
- **Cost.** A context manager per call of `until`.
- **Test.** `test_until_that_communicates_is_named`.
