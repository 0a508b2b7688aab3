"""Trials of what callers do after an error: see "Recovery" in ../README.md. They were written from the documents, apart from the rest."""
