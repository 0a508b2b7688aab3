# S1 = T5, S2 = K14, T6 = S11: Under PyTorch the key protects nothing, and groups share it

**State:** mended.

**How it showed.** With `GRAYWIRE_KEY` on every rank, a stranger who wrote a job of its own into PyTorch's store was joined as a peer,
forged sums and had its pickle run. With no key, any user read the job's key there. Two groups with one key could not start, or summed each
other's inputs.

**Cause.** The rendezvous believed every record, preferred a published key to its own, published one in the clear, and gave every job the
same `GRAYWIRE_KEY`.

**Fix.** With a key, each record has an HMAC that covers its name and its group, and each job's key is derived from the secret and the job's
random name. A replacement knocks with a nonce and is welcomed, so old records lead nowhere. With no key, a job of one machine passes only a
name, and the library makes the key in the private directory; a rank that knows from its launcher, or from a loopback `MASTER_ADDR`, that
the job is all here refuses any word to the contrary. Across machines rank 0 seals the key for each rank (`crypto_box`), and says once that
a writer is trusted. A server's sockets are named by the run's key.

**Afterwards.** A stranger who copied records between the stores of two jobs that shared a key made one job of their ranks. The HMAC now covers
the store's port too. Jobs that share a key, a port and a group's name are X2. And a step of
Slurm's on one node did not know that it was all here, so it trusted the store's writers; now it does know.

**Test.** `python/tests/test_keys.py`, from `test_no_key_crosses_the_store` to
`test_groups_that_share_a_key_and_a_port_keep_their_sums_apart`.

**Cost.** The rendezvous has a new format, and a replacement takes up to 0.5 s longer to find its job. `graywire status --store` no longer
reaches a PyTorch job by `GRAYWIRE_KEY` alone, unless the job was given `GRAYWIRE_STORE`. A job across machines that has no key and no
launcher is refused if some of its ranks have `MASTER_ADDR=localhost`. Ranks whose keys differ time out, with a hint.
