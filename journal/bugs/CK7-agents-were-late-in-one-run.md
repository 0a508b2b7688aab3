# CK7: Agents were late for a steady loss in one run

**State:** open. It may be only the busy cores.

**Found by.** `audit/check/run --seed 930528 --only agent-onsets`, on `d48c39c7`, on four cores beside the whole suite.

**How it showed.** Of eight links that failed in a step, five were left after 200 ms. The check puts one of those down to a stall of the machine. The three whose lines were read lost 0.5%.

| In the order of running | Seed | ms to leave a link, in a step |
|---|--:|---|
| `d48c39c7` | 930528 | 1, 63, 88, **205, 209, 252, 299, 316** |
| `7b8df9d9` | 930528 | 3, 63, 70, 89, 107, 125, 156, 173 |
| `d48c39c7` | 930639 | 0, 25, 45, 54, 78, 91, 110, 119 |
| `7b8df9d9` | 930639 | 2, 72, 74, 82, 84, 125, 184, 189 |
| `d48c39c7` | 930528 | 8, 41, 90, 93, 106, 115, 122, 184 |

The later runs were made to compare the commits, and do not undo the first.

**Cause.** Not traced. Since `c7314f8c` [a calm port rests](../quiet-agent.md), and all ports' probes share one budget, which may matter more on full cores. These runs are too few to tell that from chance.

**Since then** a verdict no longer waits for the next tick's probes, and a doubt gets its probes sooner. [On the rig](../sick-switches.md#on-the-rig), 128 links of 128 were left within 122 ms, on cores that were 80% busy. That trial itself was not run again.

On [another rig](../watched-links.md#results), with four busy cores, 449 onsets of 450 had a rank's verdict within 200 ms.

**Fix.** None was tried. Run that trial on both sides of `c7314f8c` in turn, some hundreds of onsets each, on idle cores and on full ones.
