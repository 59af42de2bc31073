"""Open file descriptions. `kinds.py` has the table of those that an image can hold."""
