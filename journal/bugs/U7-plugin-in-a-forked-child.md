# U7: The plugin in a forked child writes into the child's memory

**State:** mended.

**How it showed.** `isend` on an inherited connection crashed, or overwrote what the child had mapped where the heap was. `connect` there outlasted its deadline.

**Cause.** Only `leave` and `flush` looked for a fork.

**Fix.** Every call on an inherited node or connection fails before it takes a lock or touches the heap, and dropping one frees nothing. `init` in a child starts a node of its own.

**Test.** `crates/graywire/tests/connections.rs`: `a_forked_child_is_refused_and_harms_nothing`.

**Cost.** None.
