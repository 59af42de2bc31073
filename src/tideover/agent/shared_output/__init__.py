"""The agents' part of `output.sharing`: the catalog's server, and each instance's views."""
