# What the fixes cost

Each [bug's file](bugs/README.md) gives its own cost in availability and format. These are the times, against `5ce9171`, on 32 cores of an AMD EPYC. The two commits ran in turn, three times each.
Other tenants of the host disturbed three of the six runs, so only the second row's difference is surely more than noise.

| Median (worst) | `5ce9171` | `c83ab3f` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 181 (199) | 168 (189) |
| The same as two servers: ms | 66 (66) | **85 (108)** |
| 16 ranks, 4 KiB, all by sockets: us | 342 (368) | 344 (359) |
| The same as two servers: us | 131 (151) | 165 (168) |
| `link-bound.toml`, a step with no fault: ms | 765 (899) | 701 (751) |
| Its gray link is left after: ms | 51 (52) | 52 (105) |

The second row is presumably [H6](bugs/H6-a-neighbours-page-fault-holds-a-reader.md)'s: in direct mode a rank no longer reads its neighbours' inputs in place. A commit takes one more round trip, which may be the fourth.
These jobs are on loopback, so they do not pay for authenticated payload, which took a job from 1.08 to 0.90 GB/s, or for watching idle links.

On a quiet host, four runs of `link-bound.toml` at `7342c6b` took 690 to 696 ms a step, against 690 to 695, and the gray link then cost 1.016 to 1.027, against 1.014 to 1.023.
One of three runs at `8a05270` exited with 1, though its link was left in 46 ms and then cost 1.017. Its rulings were not kept, and the seven runs since have not repeated that.
Its likely cause is a switch that lost its processor, which the guarantees list among P4's limits. In a copy of the scenario with four servers, we stopped processes every 2.3 s, for one run each. One switch for 200 ms gave that symptom:
status 1, by 44 false reroutes, with the gray link left in 61 ms. One switch for 80 ms, three other processes for 200 ms or the coordinator for 900 ms did not. All of them together for 200 ms broke the 15% instead. That is no proof of what happened in the first run.

The README's own figures have not been measured again.
