"""Uses of a job's store checkpoints outside that job: loading, export and import."""
