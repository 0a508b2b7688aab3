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

## What readers found

The short guarantees were compared with those of `7b8df9d9` by a model that had not written them. Cutting had widened two promises: messages seemed to outlast any error, and a stranger seemed harmless with authentication off.
Both conditions are back. The exact terms had lost nothing. So a summary of a promise needs a second reader, even if every fact survives on another page.

Another model followed the README and the manual from a clone, and every program gave the same weights with and without faults. Three things that it met are not mended, and were not traced:

- On a busy machine `scripts/demo` says that its times are no evidence, and then rules P3 broken and exits with 1.
- Under `graywire launch`, `sharded.py` logs `no-clean-link` for both servers as it exits in good order.
- `recovering.py` logs `event=fenced` on all ranks 2 s after the replacement has joined, and then ends with the right weights.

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

### Large jobs

Servers of 8 real ranks have run as 512 network namespaces on 32 virtual machines of 8 cores, and as 500 separate virtual machines of one core (four for the first). They summed 64 KiB every 1.2 s over two NICs each, with default timers and a deadline of 5 s.
The machines' traffic went through tunnels on the same cores, and their speeds differ, so the times say little about real servers. No result was wrong, and no outcome was split.

| | Aim | 4,096 ranks in namespaces, with the detector off | 4,000 on separate machines, with every detector on |
|---|---|---|---|
| The machines' own echoes: median; longest | | 2 ms; 0.6 s | 4 to 27 ms; 1.1 s |
| Start-up, in 11 and 12 jobs | 3 s | 0.7 to 1.5 s | 1.6 to 2.2 s |
| The store's bytes in it | 20 MB | 10 MB | 11 MB |
| Steps that failed with no fault | None | None | None |
| Lost servers with one outcome, in time, rightly named, and nobody else fenced | All | 30 of 30 | 30 of 30 |
| From a server's restart to a good step, 20 times | 1.5 s | 0.7 to 1.4 s | **2.2 to 3.7 s** |
| A shrink, from the last rank's call, 10 times | 1 s | 0.2 to 0.5 s | 0.4 to 0.8 s |
| The most frames that a rank sent in a loss and its recovery | 1,500 | 700 | 670 |
| The most packets in a second to the silent server | 2,000 | 830, or 1,440 if it had the store | **1,540 to 3,080,** with the probes |
| Gray links that every rank had left within 200 ms; the slowest | All | **6 of 10;** 248 ms | **1 of 10;** 737 ms |
| The same for dead links | All | **9 of 10;** 227 ms | **1 of 10;** 493 ms |

The lost servers include the root's and all eight witnesses'. In the last two rows only six of the namespaces watched their links, and those jobs took 2.7 s to start. The median rank always left the link within 200 ms.

**Slower hosts fail.** With 34 ranks to a core, one set of 16 machines failed steps with no fault, and named ranks of its slowest hosts.

Under PyTorch, 1,024 ranks had joined 0.8 to 0.9 s after the last called `init_process_group`, and had a `DeviceMesh` of 128 by 8 within 0.2 s more. [The journal](real-ranks-at-size.md) has every run.

The next figures are simulated, in [`lost-server.toml`](../scenarios/direct/lost-server.toml): servers of 8 ranks that share 8 NICs, hosts that take 25 µs over a packet, a deadline of 5 s, and the hosts' detector off.
One server is cut off and killed, and restarted 6 s later. Each is one run, and a frame counts at both ends.

    cargo run --release -p graywire-sim --example traffic scenarios/direct/lost-server.toml 6400ms,8s fabric.servers=512

| | 1,024 ranks | 4,096 |
|---|--:|--:|
| From the restart to a good step, with 0.2 s of computing | 0.4 s | 0.5 s |
| The busiest rank's frames in the failure | 980 | 1,450 |
| And in the recovery, with the step after it | 1,260 | 1,260 |

A shrink of 4,096 ranks takes 0.1 s, and 430 frames at the busiest rank (give `5400ms,shrink`). Larger jobs fit only with one socket for each rank (add `fabric.shared_nics=false`):

| | Aim | 1,024 ranks | 2,048 | 4,096 | 8,192 | 16,384 |
|---|--:|--:|--:|--:|--:|--:|
| From the restart to a good step | 1.5 s | 0.4 s | 0.5 s | 0.5 s | 0.8 s | 1.3 s |
| The busiest rank's frames in the failure | 1.3 times the last | 931 | 963 | **1,322** | 1,058 | 1,104 |
| And in the recovery | The same | 1,012 | 1,035 | 1,246 | **1,799** | 1,914 |
| The most packets in a second to the silent server | 2,000 | 1,601 | 1,634 | 1,883 | 1,990 | **2,079** |

At each size every other rank named the lost server in time. The largest run takes 7 minutes of a core, and ends before the step after the recovery. The simulator leaves out the roster and the store's connections.

### The comparison of designs, on real processes

The whole comparison was also run as real processes, on a version before the present scheduler (`git show 1d0dd26:docs/comparison/processes/README.md`), each seed on its own machine of 8 cores. That is too few:
226 of the 279 runs kept up, the twin took about 66 ms where the simulator takes 43, and runs that are alike differ by a fifth. Nine runs with one
lossy link were over P3's 15%, at up to 1.30, and five took over 200 ms to find loss in bursts. So it cannot rank designs that are close.

What it does confirm: the switch finds 0.5% in 43 ms against the hosts' 55 to 68, and a faulty leaf in
half their time; and the threshold raises false alarms under congestion, and then costs 1.4 to 1.5 with its one backup NIC.
