# The machine lab

## Question

What do a checkpoint and a reclaim cost an unmodified model over real links? On one machine a link is a cap on loopback, which takes no core, adds no latency and is never uneven.
The run on [64 machines](where-the-time-goes.md) had no shadow, and its machines' memory peaked at 9.6 times their state. Do the fixes of both hold between machines?
16 nodes are the fewest with a tail, and with collectives of several rounds.
