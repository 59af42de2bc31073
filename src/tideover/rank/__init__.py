"""The rank process: the Job, the step loop and the state encoding."""
