# Where the time goes

## Question

On one machine all nodes share one memory bus and no link, and at most 32 ranks have a core. So only separate machines can answer:
with an unmodified ocean model on 64 nodes, which phase is furthest from the hardware's limit, is that the typical machine or the last one,
and what do the machines do meanwhile? And what breaks at 3,072 ranks?
