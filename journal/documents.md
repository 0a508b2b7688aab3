# Documents that can be read

## The problem

At `b3ef519f` the README and `docs/` had 72,000 words, and the changelog 11,000. Each fix had added a clause to the sentence that it made untrue. The second promise alone took 3,500 words,
and three quarters of the README was a list of 181 bugs' IDs in sentences that only their authors could follow. *Worker*, *train* and *relay* each meant three things.

## The options

| Option | What is against it |
|---|---|
| Shorten every sentence | That is how the riddles were made. [The limits](limits.md) were once cut to 1,200 words in that way, and grew back denser |
| Delete the rare cases | They are the terms of the promises. The outside check and the simulator's judge cite them by number |
| **A short page for users, and the exact terms in `docs/internals`** | Chosen. A fact now stands twice, roughly and exactly, so a change of a limit must touch both |

Rewritten as lists and tables, the exact terms are no shorter than they were. The gain is that a user need not read them.

The known issues are one row for each cause, so a new bug usually adds only its ID. Before the README's list was cut, each sentence was compared with its bug's record. Four facts were only in the README:
three went to the records of KN19, KN32 and BU30, and one to `GRAYWIRE_STORE_PORT`. One record that was partly mended, SS1, had no line at all. `scripts/bug-index` now fails for that.

Nothing had checked links. The first run of `scripts/check-links` found four that were already broken. It is 60 lines of our own, since it must also find the pages that comments and error messages name.

## Figures that left the documents

They are as the documents gave them at `b3ef519f`.

### Agents

By `benchmarks/agent/measure.py`, on virtual machines, with 12,500 small probes a second. Each cell is 100 onsets of 0.5%, half in each direction, until the last rank had left the link: the median and the worst, in ms. Busy links carry a job, TCP and UDP.

| | Busy, offloads on | Busy, off | Idle, on | Idle, off |
|---|--:|--:|--:|--:|
| Namespaces: three hosts, veth at 200 Mbit/s | 68, 140 | 73, 189 | 60, 120 | 57, 144 |
| Separate machines: two hosts, VXLAN at 30 Mbit/s | 75, 169 | 84, 165 | 68, 144 | 65, 159 |
| The same: three hosts, and a switch of four cores | 101, 193 | 97, **210** | 72, 161 | 66, 150 |

The wait for a first loss is a matter of chance, so a rare onset will take over 200 ms. In the last row, two did, during stalls of the machines' own tunnels. With a switch of two cores, which those three hosts overloaded, 7 of 100 did.

- **Congestion** caused no verdict in namespaces: an hour of an earlier version with a queue dropping 16%, and 15 minutes of this one at 21%. Across machines, at 12%, there was none in one hour. In another, both links of one host fell silent three times, probably with their tunnel, and were named.
  An underlay that drops frames, or stalls one link for 90 ms, is a faulty link to the agent. If all the links to a neighbour fall silent together, it waits about a second.
- **A port costs** 0.5% of a core over veth while it carries 42,000 frames a second, and 2.4% while it is idle, with jumbo frames or without (`benchmarks/fabric/measure.py ports`). 32 idle ports take 74%. VXLAN adds 2 to 3% to an idle one.
- **Colours cost** one TCP connection 1 to 4% of its throughput at 10 Gbit/s. Where one core is the limit they cost 7 to 16%, or 35 to 39% with offloads off. `--counting counters` avoids that.
- **On leaves and spines with FRR,** payload left a gray uplink after a median of 58 ms, a gray spine after 72, and a leaf of 32 hosts after 129 (`benchmarks/fabric/measure.py uplink spine leaf`). That leaf needs four cores meanwhile.
  Routes cannot change while another program holds the kernel's lock on networks, as when it changes interfaces. With eight such fabrics on one kernel, 18 uplinks of 183 and 13 spines of 52 were late.

The journal [compares the counts](agent-counting.md), and has the worse runs, and [all the figures from leaves and spines](sick-switches.md#on-the-rig).

### gNMI

By `benchmarks/agent/gnmi.py`, in namespaces on two busy cores of a virtual machine, with a sample each second, TLS and a login. The job's own detection was off.
A time runs from the onset of 0.5% loss until the port was named and the last of four ranks had left the link. Each link carried about 7,200 frames a second.

| | Onsets | Median | Worst | Over 3 s |
|---|--:|--:|--:|--:|
| Frame errors | 200 | 2.10 s | 3.04 s | 1 |
| Loss that leaves no errors, either way, with `--gnmi-lag 5ms` | 24 | 17 s | 25 s | 24 |

These were measured without the wait for a recount, which adds about 0.1 s in simulation.
A veth has no FCS, so the wire diverts the frames that it corrupts to another device, and the target serves that device's count.

**An hour of congestion** caused no verdict from either of two watchers, with lags of 3 s and 5 ms. Two queues each dropped 21% of 18 million frames.

Frame errors need frames. In simulation, the worst of 201 onsets under steady traffic took under 3 s from 10,000 frames a second up, 3.6 s at 4,000, and 9.2 s at 1,000. An idle link shows nothing.
Outside simulation, no watcher has had more than one switch, of six ports. [The journal](gnmi.md) has the designs that failed.
