# One rank deleted the files that others had published

Found by an independent tester (a language model).

- **Symptom.** With placeholders that rank 0 removed and others wrote, files were missing with no fault.
- **Cause.** Each rank checked a claim and then deleted, and nothing ordered two nodes.
- **Fix.** Each group stores a listing after its files. A group that finds all listings deletes only what no rank has published, writes the empty files and checks that all files exist. A barrier between deletes and writes was rejected: a suspended node could still delete late.
- **Cost.** Three requests per group, and one node reads all listings. An empty file then still yielded to another rank's earlier removal. So manifests now have the step and barrier count at which Python code created an empty file or removed a published one. Those of native code stay unordered.
- **Test.** `tests/output/test_publication_races.py` and `test_publisher.py`.
