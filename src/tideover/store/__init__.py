"""Shared storage: the directory and S3 back ends, the commit log and the file server."""
