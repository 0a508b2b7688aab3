"""An IterableDataset with no state_dict and no workers reads a declared dict before its first batch."""

import batch

batch.same_bits_or_refused("n_stream")
