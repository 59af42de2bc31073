"""The handlers and object tables of MPI, which run in the supervisor."""
