"""A bare stream draws from a declared generator in a closure, or counts its rows in a declared dict."""

import batch

batch.taken("calm", "n_stream_closure", "n_stream_count")
