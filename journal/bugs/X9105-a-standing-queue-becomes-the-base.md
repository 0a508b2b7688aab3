# X9105: Hosts alone leave a healthy link whose queue a tenant keeps standing for a minute

**State:** mended.

**Found by.** A developer's simulation of [an hour of congestion](../host-detector.md#an-hour-of-congestion) in direct mode.

**How it showed.** On links of 40 Mbit/s with queues of 80 ms, a steady tenant offered one link 0.95 or 1.05 times its rate. That link was left 5 and 4 times in ten minutes, where P4 allows one reroute an hour.
It was never sooner than 60 s after the tenant began, which is longer than the tests run. The verdict that was read was of silence, and the link returned within seconds. It is so on `1ed237b6` too.

**Cause.** A session's base round trip is the least of the last 30 to 60 s, as in LEDBAT. A queue that never empties becomes part of it, and its drops then seem to come from an empty queue.

**What was tried.** With a base that never rises, neither tenant took the link out in 256 s, where they had done so 4 and 2 times. With such a base only for sparse echoes, the first still did 4 times.
The former is not kept, since its cost was not measured: on a path that really grows longer, or whose least round trip was a lucky one, every probe would seem queued for good, and losses could be missed.

**Fix.** The base rises only after a period in which the path lost at most 0.1% of its probes. A queue that was full before the job began is in every sample, so a second rule covers that:
until a path has carried 3,000 probes in a row, none counts as having met empty queues if its base is over 4 ms more than twice that of the server's other NICs. [The journal](../payload-as-evidence.md) has the figures.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_queue_that_stands_for_a_minute_takes_no_link_out`. `crates/probe/tests/blame.rs`: `a_queue_that_was_full_before_the_job_began_takes_no_link_out`.

**Cost.** A path that grows over 4 ms longer just as it begins to lose frames is not found, where it was after a minute. To hosts it looks like a managed queue.
