"""Images of process trees: one module for each kind of kernel object."""
