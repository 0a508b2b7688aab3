"""Trials of NCCL's plugin, through its C interface: every rank streams to every other, on connections that come and go."""
