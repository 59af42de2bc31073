"""Continues the process images of format 2, whose client forwards every MPI call.

A rank of an upgraded job starts as `python -m tideover.forwarding`, and replaces itself with the
stored process. A bridge library in that process then passes the client's calls to the MPI library.
From there on it is an ordinary rank.
"""
