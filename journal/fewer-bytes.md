# Fewer bytes on slow links

## The problem

On separate machines an exact all-reduce of `bf16` sent 2.55 buffers, where plain elements would need 1.88 among 16 servers. Its partial sums were already [tight](tight-sums.md).
Those machines' tunnel pays for each datagram of 9,000 bytes on the server's own cores, so bytes are processor time there too.

## Options

Bits for each element of a sum of eight terms. The first column is the benchmark's input, which spans 16 binades.

| | 16 binades | Normal | Cauchy |
|---|--:|--:|--:|
| A partial sum, tight | 27.0 | 18.9 | 21.9 |
| The same, *dense*: Rice codes for the places of its first one and its last, and the bits between | 24.7 | 16.5 | 19.0 |
| Its entropy | 23.9 | 15.9 | 18.6 |
| A result | 16 | 16 | 16 |
| **The same, with a Rice code for its exponent** | **10.9** | **10.8** | **11.4** |
| Its entropy | 10.9 | 10.5 | 11.2 |

Nanoseconds for each element, on one core of a shared Xeon with AVX-512, without LTO. They are a guide only.

| | To make | To read |
|---|--:|--:|
| A tight partial sum, from eight terms | 2.5 | 1.2 |
| A dense one | 5.4 | 3.8 |
| A compressed result | 1.2 | 0.7 |

A result is compressed once and expanded once on each server, so five bits cost 0.8 ns. Every server makes and reads a partial sum of each element, so two bits cost 5.5 ns.

| Option | Verdict |
|---|---|
| **Compress results** | Chosen. `tight-sums.md` had rejected it, since a result could not be lent to local ranks as it arrives. It can once it is expanded, which is one pass on one rank of eight |
| Dense partial sums too | Built, and lost: [the patch](fewer-bytes-dense.patch), for `1127d2bc`, has both. On 16 machines the busiest sent 2.14 buffers, where results alone give 2.24. But in four pairs of jobs the median server's ranks used 2 to 6 seconds more for each GB than with neither change. The slowest server's processor set the pace. It would gain 6 to 8% on a link that costs no processor time. A GPU cannot read that form |
| Huffman codes, with a table for each piece | Not built. They would save a further 0.3 bits, and an owner would keep a table for each of its children |
| Rounded partial sums, and a second round for the doubtful elements | Not built. To leave only 1% in doubt takes about 19 bits, and every sender would have to keep its sums until the second round |

Any piece of plain floats is compressed, so an all-gather, a broadcast and an `ordered` sum gain too. `f32` saves a sixth. A thread does it only while its links often have a queue and carry under 2 Gbit/s for it, and never on an emulated fabric. So fast links pay nothing.

## What each change gained

Sixteen machines of four cores, with eight ranks and eight NICs each, summed 500 MB with detection off. Every element was checked. One build had a switch for each option, and the jobs took turns. [The patch](fewer-bytes-trial.patch) has the later form of those switches and counts, for `18e8607c`.
Bare TCP gave the median machine 168 MB/s and later 110, so the limit was 6 to 9 s. **What the hosts stole changed from job to job,** so each time has the most that any of the four busiest machines lost.

| | A step, s (stolen, %) | Buffers |
|---|---|--:|
| `1e806cca` | 12.8 (35), 11.3 (38), 8.95 (24) | 2.55 |
| Tight sums vectorised without LTO | 11.0 (28), 8.96 (18), 12.05 (44) | 2.55 |
| And compressed results | 9.27 (20), 8.49 (13), 8.24 (26) | 2.24 |
| And staging four times as deep | 8.31 (21), 7.05 (10) | 2.24 |
| And naps of a quarter of the queue target: **not kept** | 8.22 (26), 8.08 (30), 7.50 (15), 7.14 (11), 7.35 (29) | 2.24 |
| And a fixed queue target of 32 ms: **not kept** | 7.56 (26), 7.20 (25), 7.13 (17) | 2.24 |
| And twice the window for all peers: **not kept** | 6.99 (11) | 2.24 |

At equal theft, compression gains about a tenth, and deep staging about a twentieth. A rank that naps for 2 ms had only two pieces staged for it. The product stages deeply only where naps are that long, which is where hosts stall.
To do so on every slow link made the test of a cut of one of two servers show [R16](bugs/R16-stale-sender.md): the server that had been cut off sent new payload by an idle flow. To repeat the news as soon as the peer was heard did not mend that.
[The longer naps](fewer-bytes-naps.patch), for `801dd0d3`, saved an eighth of the turns and no time that could be seen. A fixed target would take a deep queue from TCP on a steady network.

An array's `map` and a zip of chunks had been left as calls in builds without LTO. Without them a tight sum takes 2.5 ns to make and 1.2 to read, where it took 3.9 and 2.8. With AVX2 it takes 10.3 and 3.4, for 14.1 and 5.1. The released build has LTO, and was not timed.

## Elsewhere

`whole_steps` in namespaces of a shared machine, which is a guide only. The builds are `7852278f` and `e2ce3d92`, in turn.

| | Before | After |
|---|---|---|
| Four servers of four ranks at 50 MB/s: a step of 100 MB, s | 4.34, 4.54, 4.44 | 3.72, 3.90, 4.32 |
| The largest rank's memory there, MiB | 182, 191, 184 | 183, 183, 191 |
| Two servers of two ranks on fast links: the fourth step of 400 MB, s | 0.70, 0.58, 0.61 | 0.58, 0.61, 0.59 |

## The suspects that were cleared

The same trial counted these, on the median server and on the busiest.

| Suspect | Count among 16 servers |
|---|---|
| The ban on trains after a loss | 90 to 99% of the bytes went in trains, in most jobs. A ban stopped 0 to 7% of the pieces. To allow trains always saved no time, since the tunnel cuts them into datagrams anyway |
| One window for all peers | It was shut in 0 to 8% of the turns. The median server had nothing at all on its way in 25 to 45% |
| Only the oldest call is fed | The median server waits because the slowest has no idle core, and that one has something on its way in nine turns of ten. See [busy-servers.md](busy-servers.md) |
