"""Trials of processes that are started again: scripts that hold state of their own, and `train` under `python -m graywire.run`."""
