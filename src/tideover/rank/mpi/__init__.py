"""The API of mpi4py, on `tideover.transport`."""
