# K2: One dead NIC on the master's network cuts a rank off from the store

**State:** mended.

**How it showed.** The job went round the NIC, but at its next failure a running rank was fenced, and no `recover` ended.

**Cause.** The store had one address, and was dialled by one route.

**Fix.** It listens on all the master's rails, and names them in its answer to each ping. Clients race them. Where NICs share a subnet, they also dial from each.
A new process still knows only `MASTER_ADDR`, so a rank whose way to that is dead cannot also be replaced until it is back.

**Test.** `crates/store/tests/embedded.rs`, `a_client_that_loses_its_way_to_the_store_takes_another_rail`; `tools/cli/tests/network/store.rs`.

**Cost.** The store's port is open on the rails too.
