"""Trials of every type, operation and collective, on several communicators at once, and through Rust and libfabric."""
