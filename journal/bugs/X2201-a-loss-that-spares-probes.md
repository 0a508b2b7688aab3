# X2201: Agents are late for a loss that spares their probes

**State:** open.

**How it showed.** Two tests of the agent allowed 900 ms, where the promise is 200. In both, 0.5% of the traffic is lost and no probe is, as when only large frames are hit.

**Cause.** Traffic that is missing with no probe lost must stay missing for 80 rounds, because frames that wait for one busy core of the receiver are missing in just the same way.

**Fix.** None was tried. A verdict within 200 ms would also condemn a sound link whose receiver is 300 ms behind, which `a_backlog_in_the_receiver_is_not_loss` forbids. It takes a reading of the receiver's backlog, or probes that are more like the traffic.

**Test.** `crates/agent/tests/link`: `known_issue_a_loss_that_spares_probes_is_late`. A loss of all frames is now held to 200 ms behind a deep queue, and by counters alone.

**Cost.** None.
