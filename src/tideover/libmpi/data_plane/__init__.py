"""The native code that runs MPI's communication in a rank, without an interpreter."""
