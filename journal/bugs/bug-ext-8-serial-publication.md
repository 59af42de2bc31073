# EXT-8, LIMIT-110, LAB-3: the publication was serial, and its requests grew with the nodes

- **Found by:** Independent testers (language models), and a run on 64 machines.
- **Symptom:** One file moved at 36 MB/s with 100 ms of latency, and restarted after a reclaim. Small files read 65 times their size. 3,073 of them took 184 s on 64 nodes.
- **Cause:** Files were divided among the groups by name, each had four reads in flight and requests of its own, and every group listed and walked all of `output/`.
- **Fix:** See [publication.md](../publication.md).
- **Tests:** `tests/file_storage/test_publication_requests.py`, `tests/store/test_shared_writes.py`, `tests/faults/test_shared_publication.py`
- **Cost:** New records below `claims/`, and a marker on S3 may list several uploads. A file server of an earlier release gets the bytes of each file as before.
