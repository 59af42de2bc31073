"""Takes the stopped jobs of the releases with formats 1 and 2 on to the current format."""
