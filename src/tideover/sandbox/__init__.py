"""The namespaces, mounts and system call filter around the ranks of one group."""
