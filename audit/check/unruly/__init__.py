"""Trials of callers that do whatever the documents let them, and never compare notes."""
