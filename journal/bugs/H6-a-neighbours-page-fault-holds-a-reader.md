# H6: A healthy rank hangs in its neighbour's page fault

**State:** mended.

**How it showed.** Half of one rank's input never paged in. Its neighbour stayed in `process_vm_readv`, and was the one that the error named.

**Cause.** That call waits for the other process's faults and for the lock on its address space, and only a fatal signal ends it.

**Fix.** No user's program reads inputs in place any more, in direct mode or under `graywire launch`: they stage them. Only the workers of `graywire run` do, whose ranks outnumber the cores.
Their inputs are anonymous memory, which nothing but swapping evicts, and they neither map data files nor fork. On a machine that has swap when they start, they stage too.
At first the owner touched each page before offering it, which left eviction and a large `fork`, and has gone again. A reading thread would cost two switches and a copy for each slice, which is more than staging does.

**Test.** `crates/graywire/tests/stalls.rs`, `a_neighbours_stalled_input_holds_up_only_its_owner`; `tools/cli/tests/launch.rs`, `a_neighbours_evicted_input_holds_up_only_its_owner`, in which the page goes in mid-call.

**Cost.** One more copy of each input within a server, and `GRAYWIRE_PTRACER` concerns only those workers. With three ranks on three cores of a busy
machine, an all-reduce of 64 MiB took 31 ms staged and 34 to 42 read in place. A server with more ranks than cores will lose; neither a launched job nor a run beside swap was measured.
