# A copy of a store acted on the running original

Found by an independent tester (a language model).

- **Symptom.** An agent with the copy split a checkpoint over two stores. Deleting the copy removed the shared directory in use.
- **Cause.** A job was identified only by its id.
- **Fix.** A starting agent writes a nonce and asks running nodes to read it. Rank 0 locks the shared directory. Inode numbers and paths were rejected as identities, since they can differ between the nodes of one store.
- **Cost.** Two writes per joining agent. It joins unchecked if no known node answers.
- **Test.** `tests/store/test_wrong_stores.py` and `tests/cluster/test_deletion.py`.
