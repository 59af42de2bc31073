"""Python functions that numba compiles into shared libraries, and the memory that they use.

A *native* function has annotations of the types in `structures`, allocates no Python object by
itself, raises no exception and does not call itself.
numba is imported only to compile a library.
"""
