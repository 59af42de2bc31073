"""The native fast paths of the frequent calls, for NumPy arrays of dense datatypes.

Each one declines, with no effect, whatever it does not recognise as valid. The general method then
makes the same call of the engine, or names the error. Calls that are recorded or replayed, and
the first collective call of each plan, are declined too.
"""
