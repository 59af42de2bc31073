# CI-3: two tests left the cache no room for the MPI client's libraries

**Found** by a full CI run beside another, in which `test_takeover_in_store_outage_fits_in_documented_cache` failed once for lack of room.

**Cause.** The manual allows a node a multiple of the state, and a fixed 400 MiB. The tests gave the cache that multiple of 10 MB, and nothing of the fixed part.
The MPI client's libraries, which every group saves, belong to the fixed part. They have grown by 1.4 MB since `bba3f8ca`, and a group's checkpoint to a measured 11.6 MB from 10.1.
So the cache overflowed in each of three further runs, and a flush was abandoned. That is allowed below the documented size, and the test's result then depended on timing.

**Fix.** The tests add two copies of those 1.4 MB from the fixed part, which gives 52.4 MB instead of 49.6. Their state, multiple, workload, timing and assertions are unchanged. The product is not changed: a group's checkpoint stays 1.4 MB larger.
