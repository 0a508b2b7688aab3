# X8001: Hosts alone keep a link whose outages last 60 to 110 ms

**State:** mended. It came with [X6701](X6701-a-first-volley-silences-a-slow-link.md)'s fix.

**Found by.** An independent tester of that fix, in the simulator and with real ranks.

**How it showed.** In direct mode a link that was dead for 90 ms in every 400 was left after a second or more, or never, where it had taken 70 ms. So was one that was dead for 95 ms in every 115.

**Cause.** A silence had to last 100 ms, in case it was a queue that no probe had yet measured. One echo ended it, and it was forgotten.

**Fix.** The echo that ends a silence tells the two apart: the first out of a queue is late, and the first after an outage is prompt. So if only the allowance for such a queue has held a verdict back,
an echo that took under 20 ms gives it (`silence.rs`).

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_link_is_left_in_time_for_outages_of_under_100_ms`.

**Cost.** One outage of 60 to 110 ms takes a link out, as it did before X6701, but only as it ends. If that echo is late for another reason, as on a crowded machine, the verdict waits for a later outage.
