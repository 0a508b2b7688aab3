# H6: A healthy rank hangs in its neighbour's page fault

**State:** partly mended. Direct mode is, but on the emulated fabric a page that is evicted after it was offered can still hold a reader.

**How it showed.** Half of one rank's input never paged in. Its neighbour stayed in `process_vm_readv`, and was the one that the error named.

**Cause.** That call waits for the other process's faults and for the lock on its address space, and only a fatal signal ends it.

**Fix.** Direct mode no longer reads inputs in place, and stages them. To have the owner touch its pages first leaves eviction, swapping and a large
`fork`; a reading thread would cost two switches and a copy for each slice, which is more than staging does. The emulated fabric, whose ranks
outnumber the cores, still reads in place, and there the owner touches each page before offering it.

**Test.** `crates/graywire/tests/stalls.rs`, `a_neighbours_stalled_input_holds_up_only_its_owner`. `crates/graywire/src/shm/reach.rs`,
`known_issue_a_page_that_was_evicted_after_its_offer_holds_up_the_reader`, shows what is left. Staging on the fabric too would mend it, and has not been tried at size.

**Cost.** One more copy of each input within a server, and `GRAYWIRE_PTRACER` does nothing in direct mode. With three ranks on three cores of a busy
machine, an all-reduce of 64 MiB took 31 ms staged and 34 to 42 read in place. A server with more ranks than cores was not measured, and will lose.
