"""The agent's side of a group that runs in a sandbox."""
