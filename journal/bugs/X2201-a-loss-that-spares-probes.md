# X2201: Agents are late for a loss that spares their probes

**State:** partly mended. A loss of large frames is found in time on a link of 4 Gbit/s that [passes a trial](../sick-switches.md#large-frames-runs-and-growth), and elsewhere from about 3 Gbit/s of traffic on. One that spares every probe cannot be told in time from a backlog.

**How it showed.** Two tests of the agent allowed 900 ms, where the promise is 200. In both, 0.5% of the traffic is lost and no probe is, as when only large frames are hit.

**Cause.** Traffic that is missing with no probe lost must stay missing for 80 rounds, because frames that wait for one busy core of the receiver are missing in just the same way.

**Fix.** None by counts. A verdict within 200 ms would also condemn a sound link whose receiver is 300 ms behind, which `a_backlog_in_the_receiver_is_not_loss` forbids.
Two ways to make the probes more like the traffic were tried, in the burst that follows a loss of traffic. The table has the onsets, of 200 in the model, that took over 200 ms, at a loss of 0.5% of 1 Gbit/s of traffic.

| The burst | Large frames, on a link of 1 Gbit/s | of 10 Gbit/s | All frames |
|---|---|---|---|
| As it is: one probe in 8 is full-size | 79 | 79 | 0 |
| All full-size, and as many bytes | 8 | 8 | 9 |
| As many probes, full-size up to a quarter of the link's speed | 52 | 0 | 0 |

The second row makes the commoner fault late. The third takes five times the bytes, and trusts the interface's speed. Between real agents, on a veth that says 10 Gbit/s and a wire that carries 300 Mbit/s, it condemned
a sound link in both of two runs, and the present burst in neither; at 500 Mbit/s neither did. It may suit physical NICs, but none was at hand. Neither helps with a loss that spares probes of every size.
That one cannot be met by counts. A receive queue that takes 0.5% of the frames, and whose core stops for 200 ms, leaves every count at both ends just as that loss would: colours, probes and discards.
Only the length of that queue differs. Linux tells the length of its own backlogs (`/proc/net/softnet_stat`), but has no general way to ask how full a NIC's ring is, and that is where such frames wait.
One such stall an hour among all the links would then cost the promise of one needless reroute.

**A third attempt is kept.** It is the third row, but traffic earns the bytes, and not the interface's word: up to one full-size probe for three coloured frames. In the model 8 of 200 are late at 1 Gbit/s of traffic, and none at 3, against 79 and 58.
A link that says 1 Gbit/s has no room for them, and is as it was, and so is an agent without colours. It has not been timed between real agents.

**Test.** `crates/agent/tests/link`: `a_loss_of_large_frames_alone_is_found_in_time`, and `known_issue_a_loss_that_spares_probes_is_late`. A loss of all frames is now held to 200 ms behind a deep queue, and by counters alone.

**Cost.** For a few rounds after a loss, probes add up to a third to the traffic.
