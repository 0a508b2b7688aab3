# LK9: One burst condemns a link by gNMI

**State:** partly mended. A burst still condemns if a sample cuts it evenly and the traffic then pauses.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** D106.

**Trigger.** A sample falls within a burst of 0.15 s.

**Shown** 3 of 3; between samples 0 of 2.

**Cause.** LK1's line takes its halves for two samples.

**Fix.** A verdict takes losses that are surely an interval apart: in two samples with a third between them. That holds for frame errors and for the two ends' counts.
After two lossy samples the watcher asks the switch for that port's counts again, by a `ONCE` subscription, an eighth, a quarter and half of an interval later. An error in such a *recount* confirms the verdict.
A recount can do nothing else, so a stale or refused one does no harm.

| Tried | Against the test that errors are named within 3 s |
|---|---|
| Waiting for the third sample | Up to 3.3 s under steady traffic. A switch that refuses recounts gets this |
| One recount, after a quarter | Steady traffic passed. A job's bursts failed on the second seed |
| Three recounts | 4 onsets of 100 in a job's bursts took 3.1 to 4.3 s, since the recounts fell in the pause |
| **Also confirming if the traffic has paused, and both samples lost the same share within a quarter** | All passed |

**What is left.** If both halves lose the same share and no traffic follows, a burst gives the very counts that a lasting fault does. No rule keeps both promises there. This one keeps the 3 s, and the link returns after its hold-down.

**Test.** `crates/gnmi/tests/rack/main.rs`: `nor_does_a_burst_that_a_sample_cuts_in_two`, `a_switch_that_refuses_recounts_has_its_errors_named_by_the_third_sample` and `known_issue_a_burst_that_is_cut_evenly_just_before_traffic_pauses_condemns`.

**Cost.** A verdict on frame errors is an eighth of an interval later or more, and a suspicion costs the switch up to six logins. With a short `--gnmi-lag`, a silent loss is named a sample later.
