# A storm and a power loss on many machines

## Question

Do the coordinator and the run directory hold through a storm of reclaims and a power loss? One machine cannot answer that: its nodes share a page cache,
so no unsynced write is ever lost, and beyond 32 nodes they share cores, so every delay has that cause. The stall of 116 s that 256 nodes once showed on one machine was never explained.
240 nodes, 15 spares and a store are the fewest at which the coordinator's rounds are paced, the store's readers are throttled, and one directory has hundreds of owners.
