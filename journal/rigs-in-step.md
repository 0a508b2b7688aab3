# Agents, over hundreds of onsets

**Problem.** [Agents left](sick-switches.md#on-the-rig) 165 gray uplinks of 183 in time, and 39 spines of 52. The late ones had waited for the kernel's one lock on networks, and nobody knew who held it. No row had 300 onsets.

## The lock

Those rigs were separate commands, so one started or stopped its agents while another was struck. `measure.py --rigs` now keeps them in step: all start, all are struck, and all stop.
**With the same agent, none of 148 onsets on uplinks and spines was then late.** A thread timed the lock meanwhile ([the patch](rigs-in-step-lock.patch)), and had no late onset of theirs to explain.
So the rigs' own starts and stops are the likely holders. That is an inference: no holder was caught in the act. A driver that holds the lock on a real switch would still delay a detour.

## Every run

The machine was otherwise idle, with 32 virtual AMD EPYC cores. It ran `benchmarks/fabric/measure.py --rigs 8 --fault-s 0.8` with the default shape, and the cores were about 80% busy. Seeds were fresh, and the build had no link-time optimisation.
A fault that has not been left after 0.8 s now lasts up to 1.4 s, so that "all within 1 s" can be judged. Each cell has the onsets that were left within 200 ms, and then the median and the worst in ms.

| | `b3ef519f`'s agent | `db5546fa`'s |
|---|---|---|
| 0.5%, either way | 128 of 128; 59, 127 | 64 of 64; 62, 102 |
| Dead | Cut short, with **one just over 200** among at most 64 | 128 of 128; 108, 138; **3 false**, [below](#three-false-verdicts) |
| An uplink, either way | 62 of 62; 83, 195 | 62 of 62; 60, 108 |
| A dead uplink | 54 of 54; 106, 118 | |
| A spine of four links | 32 of 32; 81, 141 | 16 of 16; 81, 106 |
| A leaf of two hosts | Cut short, with none late | 32 of 32; 67, 108 |
| Runs of 8 | **62 of 64;** 114, 225 | 128 of 128; 108, 192 |
| Large frames alone | Cut short, with none late | 64 of 64; 63, 138 |
| Growing | | 64 of 64; 38, 152 |

No link returned during a fault, and every sum was exact. The first series of uplinks ran while the virtual cores waited 735 s for real ones, and its steps were too slow to be timed.
The late dead link had its verdict after 99 ms, and a few large frames at 169, 195 and 200. It did not recur, and was not traced.
A step cost 1.05 to 1.11 after an uplink or a spine, 1.30 to 1.36 with one NIC of two, and 1.67 after a leaf. `scripts/demo-linux` left its link after 55 ms and its spine after 83, and nothing for 8,686 drops in queues.

These ran on 16 reserved cores of a busy machine:

| Agent | Rigs | |
|---|--:|---|
| The release's | 2 | Gray: 3 of 3. On shared cores, at a load of 97, 2 of 3, and the third took 358 ms |
| `b3ef519f`'s | 4 | Runs: **63 of 64;** 107, 204 |
| A draft of `5c36a6dd`'s | 4 | Dead: 32 of 32; 106, 121 |
| `db5546fa`'s | 6 | Dead: 48 of 48; 111, 127; 1 false |
| The same, with the logs read in order | 6 | Dead: 96 of 96; 111, 133; none false |

## The worst row: runs

The first run comes after up to 143 ms. The verdict then took about 35 ms, or 65 to 77 in some cases, presumably where the run had fallen among payload. Colours prove a loss only two rounds later, and the probes waited for that proof.
But the counts that came with the very next response already lack those frames. That is no evidence, since a query can overtake a frame, yet it is reason enough to probe.

| In the model, beside 4,000 frames a second | |
|---|---|
| Before | The 99th percentile is 181 ms |
| Search whenever three frames of thin traffic are missing | 156 ms. **But where queries always overtake traffic, searches empty the bucket, and 3 faults in 100 were late** |
| The same, only with a full bucket. This was kept | 156 ms, and at most 1 in 100 there |

Such a link pays up to twice the steady probes. To raise the steady rate by a fifth would have done as well for runs, by my estimate, but takes an idle port to 2.9% of a core. An idle link still takes up to 192 ms.

## Large tables

Each detour took three system calls. They now go 64 to a call, and only refusals are answered. These are the times from the verdict to the last detour, with zebra and `ip monitor` listening, from one or two runs each.

| Routes | Before | After |
|--:|--:|--:|
| 16 | 1.3 ms | |
| 512 | 8.9 | 7.0 |
| 4,096 | 81 | 40, 44 |
| 16,384 | 311 | 183 |

A quarter of what is left is the reading of the table. The kernel still takes its lock once for each route, and the port's state is set only after the last, so FRR starts that much later.

## Three false verdicts

The rig sorted all ranks' logs together, by their text. A dead link's verdict is amended just before it is lifted, and when both fell in one millisecond, `fit` sorted before `silent`. That read as a new verdict, a second after the fault.
It was seen once with the agents' own lines, which had no new verdict. Each log is now read in its own order. In the next 96 onsets two such ties came, and no false verdict.
The first three left no trace, so that they were the same is an inference. The rig now prints what the agents said around each false verdict.

## What is left

- No one case has 300 onsets, of which a spine's would take 11 minutes. The leaf of 32 hosts, a link that flaps and hosts alone were not run again.
- By these times, a switch with more than about 8,000 learnt routes can be late.
