# OA3: `status` and `drain` lose the store with the master's link

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** `MASTER_ADDR` was on a link that died. `status` on other hosts found no remote rank, and `drain` did not know the link.

**Cause.** The command knew one address of the store, and only the store listed the ranks.

**Fix.** Every rank keeps a copy of the directory. The command reads a local rank's, and tries the store's machine by its other NICs.

**Test.** `tools/cli/tests/network/reports.rs`, `the_store_is_found_round_the_masters_dead_link`.

**Cost.** Each rank holds every rank's addresses and names. `--store` still needs an address that works.
