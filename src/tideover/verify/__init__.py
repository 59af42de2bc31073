"""The launcher's part of `tideover verify`."""
