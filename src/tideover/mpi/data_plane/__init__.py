"""The native code that runs MPI's communication in a rank, without an interpreter.

Each module imports only those before it: `constants`, `client` and `state` declare the data.
`control` talks to the supervisor, and `cache` finds what it has described. `buffers`, `kernels`,
`requests`, `transfers`, `completion` and `collectives` implement the routines, and never block.
The modules `window_*` add one-sided calls, and `ranges` and `file_*` MPI-IO.
`progress` moves bytes and sleeps. `dispatch` is what the client enters.

One mutex guards the arena. The supervisor changes the arena only while it answers the mutex's
holder, or while the rank is parked.
"""
