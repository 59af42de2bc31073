"""Executes the MPI calls of an unmodified executable on `tideover.rank.mpi`.

A client library takes the place of the model's MPI library, and passes each call to the rank's
Python process through shared memory. See journal/forwarded-calls.md.
"""
