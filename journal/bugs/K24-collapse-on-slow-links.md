# K24: With every link far slower than declared, go-back-N collapses

**State:** open.

**How it showed.** `graywire regret --seeds 159..159` slows all links to 5%. The job never ends a step within 3 s, where selective repeat takes 0.9.

**Cause.** An emulated NIC keeps to its declared rate, so it overflows its own slowed link's queue, which marks nothing, and the loss passes for the wire's.

**Fix.** None. [An earlier attempt](../regret.md) cut the drops fourfold and the step by a tenth, and was not kept.

**Test.** `lab/sim/tests/gray_links.rs`: `known_issue_go_back_n_collapses_when_every_link_is_far_slower_than_declared`, which is expected to fail.

**Cost.** None yet.
