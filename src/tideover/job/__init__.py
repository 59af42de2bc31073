"""What a Python program calls: `tideover.init()` and `job.run`. This code is in every image."""
