# X9101: Hosts alone leave a healthy link with a long queue if their reflectors pause

**State:** partly mended. It is still open for queues of over 120 ms.

**Found by.** An independent tester of [X6701](X6701-a-first-volley-silences-a-slow-link.md)'s fix, once in about 50 real runs. A developer then found the cases in the simulator.

**How it showed.** A tenant kept 80 or 110 ms queued on the way in to one link, and all the other servers, one or two, were paused for 120 to 215 ms. The link was left as silent some 50 ms after they woke.

**Cause.** Since [A9](A9-hosts-alone-are-late.md), the allowance for a queue is counted from the start of the silence, when the first probes went. But a paused reflector echoes them only as it wakes,
and the echoes then have the whole queue ahead of them.

**Fix.** From when a reflector is first known to be running, the wait is never under the longest recent queue and 12 ms (`crates/probe/src/silence.rs`).
With [X9102](X9102-an-echo-of-a-forgotten-probe.md) mended too, no link was left in 88 simulated jobs with pauses of up to 514 ms. With that alone, 8 were.

**What is left.** An echo that took over 120 ms is put down to a paused reflector, so a longer queue is never measured. With 123 to 196 ms queued, most simulated pauses of 100 to 370 ms still took the link out,
and so did one real pause of 19 with 113 to 131 ms queued. To believe longer echoes would delay the verdict on a dead link by as much, after every pause that a reflector cannot report. That was not tried.

**Test.** `lab/sim/tests/hosts_alone.rs`: `the_echoes_of_a_peer_that_wakes_have_the_whole_queue_ahead_of_them`, and `known_issue_a_pause_beside_a_queue_of_over_120_ms_takes_a_link_out`.

**Cost.** A dead link is left later in a job that has lately filled queues of over 60 ms. In 22 such onsets at 40 Mbit/s, five were 6 to 48 ms later, and one was earlier. None that had been in time became late.
