# K3 (the shrink): Survivors cannot go on while the default store's host stays away

**State:** partly mended. They are told that the step failed, and the job goes on when the host returns, but `shrink` times out until then.

**How it showed.** The master's machine lost power. Both healthy ranks were fenced, and could not leave it out.

**Cause.** Only the store could fail a call, which is mended (A5). A shrink is still claimed in the log, so that only one side of a cut goes on, and the default store runs only on the master's machine.

**Fix.** None was tried for the shrink. A survivor could start a store, which the others would refill (O2). But a master that is only cut off would go on serving its own side, so the new store must take claims
only once a majority of the servers have left the old one for good, and a returning master must learn where the job now is. With etcd a shrink needs no particular host.

**Test.** `crates/graywire/tests/store.rs`, `known_issue_survivors_shrink_while_the_first_host_stays_away`.

**Cost.** None.
