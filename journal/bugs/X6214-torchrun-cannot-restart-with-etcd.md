# X6214: With `GRAYWIRE_STORE`, torchrun cannot restart a job that has lost a node

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** Elastic torchrun ran on three nodes with a key and etcd, and one node lost power. With a spare node every restart was barred, since the ranks were numbered afresh and nobody had seen the last one exit. With two nodes every restart was refused for its size.

**Cause.** With a store given, the backend skipped its rendezvous, and so the fresh name that makes each restart a new job. Every restart was a replacement of all ranks.

**Fix.** Under torchrun the ranks meet through its store in any case, and pass the job's fresh name on as `GRAYWIRE_ATTEMPT`. Each attempt seals its entries with a key of its own, and so sees no other's, in etcd or in `graywire store`.
Rank 0 lists its attempt under the plain key, so `graywire status --store` finds the latest. Liveness connections are now keyed by the run, as frames are, so that an earlier attempt's process cannot pass for a later one's.

**Test.** `python/tests/test_rendezvous.py`: `test_a_restart_by_torchrun_is_a_new_job_though_the_store_and_the_key_are_given`. `crates/graywire/tests/store.rs`: `each_attempt_is_a_new_job_and_an_operator_finds_the_latest`.

**Cost.** Under torchrun a start needs PyTorch's store, as it does with no `GRAYWIRE_STORE`. Rank 0 keeps a second connection to the job's store, and an operator's command asks it one more question. A script that calls `graywire.init` under torchrun has no rendezvous, and is served by [X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)'s fix.

**Not taken.** A fresh key for each restart would not be let into `graywire store`, and an operator would not know it.
