# R3 = A11: A link that loses in long runs is found late, and taken back while it is still gray

**State:** partly mended. It stays out (R3). It is still late from its onset (A11).

**How it showed.** At 0.5% in runs of 100, the link was back in service in 5 runs of 8. In runs of 8 at 50 Mbit/s, 8 onsets of 30 took over 200 ms.

**Cause.** A failure was forgotten after 65,535 clean frames at most, and such runs are 20,000 apart. Runs count for at most 128 losses, so their average could also pass for mild.

**Fix.** A failure is forgotten only after 20 of its mean gaps, however long those are, and the end of the hold-down orders the small probes for that. An average of long runs never makes a failure mild.

**What is left.** An idle link carries 12,500 frames a second, so 2,100 in the 170 ms that a verdict leaves for the first loss. Runs of `n` begin once in `200 n` frames, and none comes in that time with
a chance of `exp(-10.6 / n)`: 27% for runs of 8, and 90% for runs of 100. No detector can act on a link that has lost nothing. To miss 1 onset in 100 takes `5,400 n` frames a second:
3.5 times today's probes for runs of 8, and 43 times for runs of 100. Any rate is beaten by some length of run, and routine probes are already most of what an idle emulated fabric costs. So the rate was left as it is.
44,000 frames a second were tried: all 30 onsets in runs of 8 were then in time, but `a_link_that_the_job_still_uses_gets_no_load_test` failed on the probes' number, and the emulated switches of
[K23](K23-the-storm-at-4096-ranks.md) would have 3.5 times as many to make.

Long runs are late even from the first of them. A verdict takes some 25, and probes stop when 12,288 frames have been clean. Searching through 65,535 after any run of 16 or more was tried, on an idle link of 400 Mbit/s.
Of 40 onsets in runs of 30, 4 were late before and 2 then. In runs of 100, 26 and 22 were, and 16 and 9 were not left in 3 s: their 25 runs span half a million frames, which is all that can be probed in 200 ms.
It was not kept, since a link that loses a tolerated 0.1% in such runs would hardly ever be rid of its probes.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_link_that_loses_in_long_runs_stays_out_until_it_heals`, `known_issue_loss_in_runs_is_late_from_its_onset` and `known_issue_loss_in_long_runs_is_late_even_from_the_first`.

**Cost.** A link that failed by long runs carries up to a million small probes before it returns.
