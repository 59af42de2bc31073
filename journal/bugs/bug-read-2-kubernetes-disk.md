# READ-2: Kubernetes would evict the pods before the cache stopped growing

- **Found by:** An independent tester (a language model), by reading.
- **Cause:** The cache took all free disk space, and the kubelet evicts at 10 or 15% free.
- **Fix:** `measure_usable_disk` leaves 20% of the disk in a pod, and serves the page store, the buffers, the chunk cache and `doctor`. The recipe requests `ephemeral-storage`.
  Outside a pod it leaves 5% of the free space, since a workstation's disk that is 85% full must still take a checkpoint.
- **Test:** `tests/agent/test_resource_limits.py`. It was not run on Kubernetes.
