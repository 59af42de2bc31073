"""The client side of the commands that inspect and operate a running job."""
