# A rail that most servers have lost

**Problem.** A plan weighed each server by its own links. When four of five had lost a rail, the fifth passed for whole and got the others' work, though its link led nowhere
([LK10](bugs/LK10-a-lost-leaf-overloads-the-server-that-keeps-its-link.md), [LK11](bugs/LK11-a-dead-leaf-beside-a-short-group-is-dear.md)).

**Decision.** There are two rules, both in the planner.

- *Weigh.* If a share `p` of a server's peers lack a rail, its other links carry that share of its traffic. So it has at most `1 / p` times their bandwidth (`plan/src/rails.rs`).
- *Close.* A channel that half of the servers have lost is closed, if that gives up at most 5% of the bandwidth so weighed. The 5% was chosen from the cases below, and no other figure was tried.

These are settled ratios in the simulator, on one seed, with 2 MiB a step. The first row is LK11's scenario, with 4 MiB.

| Switches | Servers; NICs | Lose the rail | Before | Weighed | And closed |
|---|---|--:|--:|--:|--:|
| Graywire's | 5; 8 | 4 | 1.27 | 1.18 | 1.14 |
| | 6; 8 | 4 | 1.29 | 1.29 | 1.17 |
| | 9; 8 | 8 | 1.42 | 1.21 | 1.17 |
| | 2; 8 | 1 | 1.25 | 1.25 | 1.15 |
| | 3; 4 | 2 | 1.79 | 1.63 | 1.64 |
| | 10; 4 | 8 | 1.78 | 2.00 | **2.02** |
| | 5; 2 | 4 | 3.94 | 2.61 | 2.48 |
| | 8; 2 | 4 | 1.73 | 1.79 | **1.79** |
| Plain | 5; 2 | 4 | 6.78 | 2.06 | 2.06 |
| | 5; 2 | 3 | 3.18 | 1.82 | 1.82 |
| | 4; 2 | 2 | 1.96 | 1.63 | 1.63 |
| | 3; 2 | 2 | 4.54 | 2.04 | 2.02 |
| | 8; 2 | 6 | 4.77 | 1.98 | 2.09 |
| | 5; 4 | 4 | 1.77 | 1.51 | 1.46 |

**What failed.** The first version weighed in the multipath layer. A re-plan then called a healthy server weak, which the judge rightly counted as a false reroute. It also knew nothing of subgroups.

**What is left.** The two bold rows are slower than before. Several others cost more than if *all* servers had lost the rail: 1.64 against 1.33, and 2.02 against 1.31. With frames of 1,024 bytes, the first plain row costs 2.9 against 1.7.
In all three the NICs carry about equal bytes, and in the first, static striping and the hosts' detector change nothing. The cause was not found.
