"""The MPI library that a rank loads: its routines, binary interfaces, build and selection."""
