"""The agent process: executes the instructions of the protocol state machines."""
