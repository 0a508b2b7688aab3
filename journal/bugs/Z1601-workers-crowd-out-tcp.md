# Z1601: Workers crowd out TCP, and spin on slow links

**State:** mended.

**How it showed.** With `GRAYWIRE_WORKERS=8` on links of 200 Mbit/s, a CUBIC flow kept 27 to 42 Mbit/s, where one thread left it 88 to 93. A rank used up to six cores.

**Causes.** Each thread's flow to a peer had a window of its own, so eight grew like eight TCP flows, and a loss cut only one. The NIC's window did not hold them: it answers to the least
queueing of a round trip, and with 24 flows one always met an empty port. It stood at 300 KB, against 40 KB with one thread. Workers also polled after every input, and never took input in batches.

**The fix.** Threads share one window for each path. Workers earn their polling, and batch input as the engine does. And calls are dealt to workers only once the links have proved
faster than 3.4 Gbit/s. [workers.md](../workers.md#workers-on-a-full-link) has what each did.

**Tests.** `eight_threads_leave_a_cubic_flow_its_third_too` in `transport/tests/sharing.rs`, which failed with 29%, and
`workers_in_reserve_get_shares_only_once_the_links_have_proved_fast` in `engine/tests/job/workers.rs`.
