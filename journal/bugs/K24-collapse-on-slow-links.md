# K24: With every link far slower than declared, go-back-N collapses

**State:** mended. The job goes on, though the step in which the links slow down takes twice as long as the later ones.

**How it showed.** `graywire regret --seeds 159..159` slows all links to 5%. The job never ends a step within 3 s, where selective repeat takes 0.9.

**Cause.** An emulated NIC keeps to its declared rate, so it overflows its own slowed link's queue. The flows did halve their windows. But where a rate is declared, each took a sixteenth of its grant back in every round trip,
and all of it after every pause or restart, so the queue overflowed for good, and each drop cost a window.

**Fix.** Under go-back-N a flow takes nothing back unearned while its frames wait over twice as long as a full queue should take. That job's steps now take 1.0 to 1.2 s, and the first 2.4 s,
so with the test's deadline of 1.5 s that one fails once. In it the scheduler still goes by the old delivery times, and sends most messages twice or more.

Three more things were tried and not kept. The same rule under selective repeat made its steps a quarter slower. A window over all of a NIC's flows did not end the collapse sooner.
Counting a busy rail's present wait in the scheduler's baseline took the first step to 1.6 s, and both together to 1.3 s, but that made `regret`'s seed 0, a link that stalls, 13% slower.

**Test.** `lab/sim/tests/gray_links.rs`: `go_back_n_goes_on_when_every_link_is_far_slower_than_declared`, which fails without the rule.

**Cost.** None was seen. A trial of the rule over 40 draws of `regret` moved eight by 4 to 12%, in both directions.
