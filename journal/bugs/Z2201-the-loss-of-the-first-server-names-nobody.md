# Z2201: Among 4,096 real ranks, the loss of the first server names nobody

**State:** mended.

**How it showed.** Server 0 of 512, which has the root and the store, was cut off and killed, with a deadline of 5 s. All 4,088 other ranks failed the same step within 3.2 s, but with the cause `Deadline`, which names no server.
The silent server was sent up to 4,700 packets a second, where any other drew under 800 ([the figures](../real-ranks-at-size.md)).

**Cause.** One rank's alarm came long before the others'. With no store, those that could see the silence never heard of its round of reports. And every gateway dialled the store.

**Fix.** Members warn the deciders of a stall while it lasts, and gateways leave the search for the store to their heads. See [warnings.md](../warnings.md).

**Test.** `the_server_with_the_root_and_the_store_is_named_at_one_ranks_early_alarm`, in `crates/engine/tests/job/starved.rs`, and `a_gateway_leaves_it_to_its_head_to_find_the_store_again`, in `crates/store/tests/tree.rs`.

At full size the first server was then named 8 times of 8. It drew up to 1,580 packets a second in namespaces, and 3,110 on separate machines.

**Cost.** About 200 more frames at the busiest relay in a failure. A head that alone is cut off from the store is passed by later.
