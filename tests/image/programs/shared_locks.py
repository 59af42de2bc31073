"""A descriptor's shared lock equals that of a mapping, which must prevent its conversion."""

import fcntl
import mmap
import os
import tempfile

from steps import iterate_steps, libc, record_values

descriptor, path = tempfile.mkstemp(dir="/dev/shm")
os.write(descriptor, b"data")
fcntl.flock(descriptor, fcntl.LOCK_SH)
libc.mmap(None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
os.close(descriptor)
other = os.open(path, os.O_RDONLY)
fcntl.flock(other, fcntl.LOCK_SH)
for _ in iterate_steps(3):
    record_values(libc.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB))
    fcntl.flock(other, fcntl.LOCK_SH)
