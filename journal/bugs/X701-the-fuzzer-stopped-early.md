# X701: `scripts/fuzz` stopped at a stale assertion, and several parsers had no target

**State:** mended.

**How it showed.** It stopped at `datagram` within a second, and so never ran the eight targets after it.

**Cause.** The target did not know the one-byte probe, and the script ended at the first failure.

**Fix.** It knows it, and the script runs every target and names those that failed. There are new targets for the metrics' requests, the
liveness handshake, offers of shared memory, `doctor`'s datagrams, etcd's replies, netlink, reports and flight records. The ordinary tests
now also try each kept input with a few changes, as many as `GRAYWIRE_TEST_SEEDS` says. PyTorch's records are altered by a Python test.

**Under libFuzzer,** all 19 targets ran for a minute each, and only `etcd` failed. That was the target's fault: the fuzzer sees what is compared, and so learnt a tag of its fixed key. The key now depends on the input.

**Test.** `lab/fuzz/tests/corpus.rs`, with `fuzz/corpus/datagram/mini-probe`. `python/tests/test_keys.py`:
`test_altered_records_are_well_formed_or_absent`.

**Cost.** None.
