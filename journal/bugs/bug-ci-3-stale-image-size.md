# CI-3: two tests had less than the documented cache

**Found** by a full CI run beside another, in which `test_takeover_in_store_outage_fits_in_documented_cache` failed once for lack of room.

**Cause.** The tests compute the manual's cache size for a state of 10 MB. The MPI client's libraries, which every group saves, have grown by 1.4 MB since `bba3f8ca`, and the state to a measured 11.6 MB from 10.1.
So the cache overflowed in each of three further runs, and a flush was abandoned. That is allowed below the documented size, and the test's result then depended on timing.

**Fix.** The tests apply the same formula to the present state, which gives 52.4 MB instead of 49.6. Their workload, timing and assertions are unchanged. The product is not changed: a group's checkpoint stays 1.4 MB larger.
