"""The ptrace tracer of the ranks' process trees."""
