"""Messages, log records and state machines. No I/O, clock or random number generator."""
