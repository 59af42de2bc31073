# KB-18: an unmounted store that `/etc/fstab` lacks started a new job

- **Found by:** A review; the manual stated it.
- **Symptom:** After a reboot without the mount, as with sshfs or a disk that was mounted by hand, the same command computed the job again on the root file system.
- **Cause:** The store's own objects were the only evidence, and an empty mount point has none.
- **Fix:** A job's start notes its store's mount point in the user's state directory. No store is created below a noted point that is unmounted and empty. One that has entries is a plain directory, as `/tmp` is on a login node that shares its home directory with nodes that mount one.
- **Remains:** A new machine without that home directory, which cannot tell the two cases apart.
- **Cost:** One small file for each mount point.
- **Test:** `test_no_job_is_created_below_a_former_mount_point_that_fstab_lacks`
