"""What every package may use: system calls, `/proc`, channels and reserved ranges."""
