"""The coordinator's state machine, one module per decision."""
