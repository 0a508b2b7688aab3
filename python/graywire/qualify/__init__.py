"""Qualifies two servers for NCCL's plugin, through a pulled cable. See docs/nccl.md."""
