# X6203: An etcd that is restored on another machine is refused while the old one is silent

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** etcd's machine lost power, and it was restored on another behind the same name. Running ranks never used it, so recoveries and replacements timed out.

**Cause.** A client refuses a member of another cluster than the one that it has a connection to. A restored cluster has a new id, and a silent connection is kept until another replaces it.

**Fix.** A cluster keeps others out only while it has answered in the last 3 s. Once another is admitted, connections to the first fail at their next ping. The ranks refill the new one, as they do any store that has forgotten.

**Test.** `crates/store/tests/etcd.rs`, `a_cluster_that_has_gone_silent_gives_way_to_another_which_is_refilled`.

**Cost.** A client that was wrongly given members of two clusters now changes between them after a silence, as it did after a reset.
