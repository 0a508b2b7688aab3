"""Trials of a loop that saves to the hosts' memory after each step, in a job that changes its size."""
