"""The functions of the paging library.

One that runs in a frozen process calls neither the C library nor a callback, and has no variable
outside its stack, since that process gets only the library's read-only segments.
"""
