"""Watches the files that a rank uses outside its output directory."""
