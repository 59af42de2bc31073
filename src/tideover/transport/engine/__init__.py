"""The native code that moves one rank's messages. Each module imports only those before it.

`state` declares the structures, and `operations` their life cycle. `flow_control` limits senders,
and `matching` pairs messages with receives. `rings` and `sockets` are the two kinds of link, and
`messaging` drives them. `schedules` executes the plans of collectives, with `reductions`. `waiting`
polls and sleeps.
"""
