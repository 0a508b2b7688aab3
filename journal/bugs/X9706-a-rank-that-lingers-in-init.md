# X9706: A restart by torchrun joins a rank that lingers in the last attempt's `init`

**State:** mended.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** An agent was killed while its worker waited in `graywire.init()`. torchrun restarted all ranks, and the new rank 0 joined that worker before the spare had come. Its sums had the old worker's inputs.

**Cause.** `next` moves on only from an attempt that has joined.

**Fix.** If torchrun gives each start a port of its own, as with `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1`, that names the attempt.

**What is left.** If its agents lend their store, as is the default, an old worker and a new one of a rank can have the same variables, and neither has joined anything. Only torchrun's store tells them apart, which `graywire.init` does not speak to. PyTorch's backend does, and is not affected.

The same befalls an attempt that has joined, if the store does not know it. A reader of the tests emptied the store while the lingering rank was paused, and the new rank 0 summed its input. No fix has been tried for that case.

**Test.** `python/tests/test_attempts.py`, `test_nor_does_torchruns_restart_join_a_rank_that_lingers_in_init`, whose second case is expected to fail, as is `test_nor_one_whose_join_the_store_does_not_know_of`.

**Cost.** With such ports, a replacement that torchrun did not start needs `GRAYWIRE_ATTEMPT=latest` from the first start on.

**In the end.** A worker must find its own agent in torchrun's present round, and the ranks meet under that round's number. The tests are in `test_restarts.py` and `test_launches.py`. See [launch-identity.md](../launch-identity.md).
