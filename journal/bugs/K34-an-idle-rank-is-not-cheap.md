# K34: An idle rank takes more than 1% of a core

**State:** open. By default it now takes more, since the 200 ms come first, and no rate of probes keeps both promises.

**How it showed.** On small machines an idle rank in direct mode took 1.9 to 3.2% of a core, with `watch_idle_links` off.

**Cause.** Only probes show a loss on an idle link. A first loss at 0.5% within 120 ms, 99 times in 100, takes 920 frames, which is 7,700 a second. A resting NIC sends 530 a second, and that is already 0.5 to 1% of a large machine's core.
On a small one each wake-up and datagram costs more.

**Fix.** None was tried for small machines. The brief asks for the 200 ms, and only the documents for the 1%, so `watch_idle_links` is now on by default (A9). Turning it off gives the old cost and the old delay.

**Test.** `crates/probe/tests/cost.rs`, `known_issue_an_idle_nic_that_keeps_the_200_ms_is_not_cheap`. It counts frames, since a share of a core depends on the machine.

**Cost.** An idle rank takes 10 to 14% of a core by default.
