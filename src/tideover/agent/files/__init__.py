"""The agent's side of the run directory: peer connections, chunks and publication."""
