"""Trials of shrinks, regrowths, cuts and restarts in every order, on ranks that make only the calls that they are told to."""
