"""`tideover check`: holds a job's recorded history against the promises."""
