# H18, L3: A healthy etcd fences ranks, with many communicators or one silent follower

**State:** mended. This is also the store's half of L4.

**How it showed.** With 20 communicators and a round trip of 10 ms, every healthy rank was fenced. A paused follower delayed its clients' news of an exit by up to a second.

**Cause.** A client wrote one entry for each round trip, followed one member, and repeated a swallowed write after gaps that doubled.

**Fix.** Up to 64 entries go in one transaction, ordered by the first byte of their values. A client follows two members, and sends by the second what it has not read after 20 ms. A write is repeated every 250 ms.

**Test.** `crates/store/tests/etcd.rs`: `a_burst_of_appends_takes_few_writes_and_keeps_its_order`, `a_client_follows_two_members`, `a_write_that_is_swallowed_is_repeated_at_a_fixed_pace`.

**Cost.** etcd has twice the connections, watchers and pings, and when it is slow up to twice the writes. Values in it have one more byte. It must be 3.3 or later.
