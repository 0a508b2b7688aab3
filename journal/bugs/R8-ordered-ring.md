# R8: An `ordered` ring is never relieved

**State:** partly mended. Eight NICs cost 1.11 to 1.13, where they cost 1.15 to 1.16. Four cost 1.24 to 1.29, where they cost 1.34, and the attempts at that failed.

**How it showed.** One gray link cost an `ordered` ring `n / (n - 1)` at best.

**Cause.** Its plan ignored bandwidths, since breaking the ring elsewhere would change the order of the sum.

**Fix.** `crates/plan/src/ordered_ring.rs`. In a channel that it has lost, a server hangs off one neighbour or the other, which makes both additions in the same order. Each addition must be a sum of its own:
a first attempt added three terms at once, which rounds half-precision floats differently, and the campaign caught it. Hanging in the other channels too was slower, by its slivers, and so was pipelining.

**What is left.** Of six servers, each moves 1.67 for a chunk, and one that hangs moves 1. With three NICs of four left, each carries 1.67 + 1/3, which is 1.2 times as much. Only its two neighbours have the sums that its own must be
added to, so what it sheds falls to them. If it hangs for 15% of the other channels too, and the lost channel is 15% wider, the busiest NIC has 1.12 times the bytes. That is this design's floor, and leaves 3% for all delays.

That plan was built, and its bytes were as reckoned. But a server that hangs has all those pieces ready at once, and the partial sums that must pass through it queue behind them, so its neighbours run dry.

| Plan | Six servers: bytes, time | Four servers | Six, with eight times the step |
|---|---|---|---|
| As it is | 1.20, 1.26 | 1.22, 1.24 | 1.20, 1.26 |
| Hanging for 18 to 25% of every channel, the lost one 15% wider | 1.12, 1.32 | 1.16, 1.18 | 1.13, 1.22 |
| The same in three rounds | 1.13, 1.29 | 1.16, 1.18 | |
| And with a sixth of the window | 1.14, 1.24 | 1.14, 1.29 | |
| Whole chunks hang by turns, to avoid slivers | 1.21, 1.32 | 1.22, 1.23 | |
| Relayed pieces go first | 1.20, 1.27 | 1.23, 1.24 | |
| Detours cross rails | 1.40, 1.91 | 1.31, 1.57 | |

None was kept. Neighbours that have lost the same channel do not hang, so a lost leaf is not relieved. Smaller chunks, and slicing the lost channel among all relays, changed nothing.

**Test.** `lab/sim/tests/gray_links.rs`: `an_ordered_ring_relieves_a_degraded_server`, and `known_issue_an_ordered_ring_of_four_nics_is_dear`. The order is held by `crates/plan/tests/dataflow`.

**Cost.** A degraded server's two neighbours also talk to each other.
