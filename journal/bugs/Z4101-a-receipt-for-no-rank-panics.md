# Z4101: A receipt that names no rank of the job panics an engine

**State:** mended.

**Found by.** The fuzz target `views`, after 1,160 inputs. It takes the job's key, or a neighbour's shared memory.

**Cause.** `Router::handle_receipt` looks up the rank's server with no check.

**Fix.** Such a receipt is dropped.

**Test.** `fuzz/corpus/views/receipt-for-no-rank`.

**Cost.** None.
