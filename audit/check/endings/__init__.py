"""Trials of callers that end their calls, and take their memory back without having waited for them."""
