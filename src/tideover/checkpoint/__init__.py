"""The stored form of a sandbox's checkpoint: pieces and pages."""
