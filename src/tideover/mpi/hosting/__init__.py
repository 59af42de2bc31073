"""The supervisor's side of the data plane: arenas, caches, handlers' stages and saved state."""
