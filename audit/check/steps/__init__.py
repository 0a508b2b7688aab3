"""Loops that repeat or skip a whole step, over subgroups and messages, with the default settings."""
