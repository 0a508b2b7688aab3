# CK6: Calls stall for seconds on a crowded machine

**State:** open. It was seen in one run. No sum or outcome was wrong, and the job went on.

**Found by.** [The load for servers of many ranks](../checks.md#after-the-data-paths-move-and-the-new-kernels), on `567786b2`: three servers of four PyTorch ranks and eight NICs, on four cores of a machine at a load of about 80, with a deadline of 4 s.

**How it showed.** Twice, hardly any payload moved for about 3 s. The first stall began before any fault, and a call among one server's ranks failed with "rank 11 (server 2) stopped answering", though that rank was using the processor.
The second time the store was down. Seven calls ended up to 1.02 s after their deadline, and the next step failed.

**Cause.** Not traced. The load's own process was slow at both times, taking 0.5 to 1 s to read `/proc` for twelve ranks, so the machine is the likelier cause. But a sentinel on each core was never kept waiting for over 0.17 s.
The same seed held on `7b8df9d9` and on `d48c39c7`, once each.

The transport showed [no collapse and no storm of repeats](../network-cost.md#ranks-that-are-short-of-cores) on crowded cores. Three servers of four ranks, with a core each at a load of 170, made 60 timed calls in each of three jobs, and the slowest took under 2.4 times the median.

It did not come again at `b3ef519f`, in two jobs of that shape with no fault, on four shared cores of a machine at loads of 60 to 210. Each made 341 steps of 40 MB, in four calls at once.
Payload never stopped for over 0.28 s. The slowest steps took 1.8 and 0.66 s, where the medians were 0.44 and 0.39.

One cause in the transport is known that would slow a starved rank, and was not shown to be this: a flow sent one burst in each turn, which [is mended](KB11-a-late-turn-earns-one-burst.md), and [one lost train shortens that burst](../full-links.md#why-links-were-idle) for seconds.

**Fix.** None was tried. Record each thread's state and its wait for a core during such a load, to tell a stall of the kernel's from one of Graywire's.
