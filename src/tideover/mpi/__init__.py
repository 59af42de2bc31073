"""The MPI library that ranks load in a sandbox."""
