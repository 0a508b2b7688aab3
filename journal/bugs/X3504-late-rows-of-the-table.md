# X3504: Hosts alone are late for a light loss of large frames, and on a link that is not watched

**State:** open on a managed fabric, and impossible on a link that is not watched.

**How it showed.** Six rows of `time_to_a_verdict`, in `crates/probe/tests/verdicts.rs`, are over 200 ms, and no bug listed them.

| Loss of 0.5%, in ms, of 7 seeds | Median | Worst |
|---|---|---|
| Of large frames, on a managed fabric with `detection = "host"`: idle | 250 | 406 |
| The same, busy | 179 | 211 |
| The same, with loopbacks: idle | 126 | 597 |
| The same, busy | 192 | 381 |
| In direct mode, at rest with `watch_idle_links` off: down | 201 | 345 |
| The same, up | 223 | 784 |

**Cause.** A verdict at 0.5% takes some 2,000 probes, and full-size ones get a small share of a link of 400 Mbit/s, which carries 9,800 in 200 ms. A resting NIC that is told not to watch sends about 530 probes a second, which is the other side of K34.

**Failed attempts.** Of 48 onsets like the first four rows', 23 were late. With a test that has lost a probe sending at the link's whole rate, not half, it was 23 again. With the idle share doubled too it was 22, and tripled 22,
and the worst took 1.9 s. The link's rate does not forbid those rows.

**What cannot be met.** A link that is not watched carries about 1,060 probes and echoes a second each way, which is what its user asked for. At 0.5% the 212 of the first 200 ms all arrive one time in three, and nothing then tells it from a sound link.

**Test.** In that file, `known_issue_on_a_managed_fabric_a_light_loss_of_large_frames_is_late` and `known_issue_a_resting_link_that_is_not_watched_is_late`.

**Cost.** None.
