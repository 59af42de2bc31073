"""An audit of the promises P1 to P6 that shares no code with the runtime."""
