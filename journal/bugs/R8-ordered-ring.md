# R8: An `ordered` ring is never relieved

**State:** partly mended. Eight NICs cost 1.11 to 1.12, where they cost 1.15 to 1.16. Four cost 1.24, where they cost 1.34.

**How it showed.** One gray link cost an `ordered` ring `n / (n - 1)` at best.

**Cause.** Its plan ignored bandwidths, since breaking the ring elsewhere would change the order of the sum.

**Fix.** `crates/plan/src/ordered_ring.rs`. In a channel that it has lost, a server hangs off one neighbour or the other, which makes both additions in the same order. Each addition must be a sum of its own:
a first attempt added three terms at once, which rounds half-precision floats differently, and the campaign caught it. Hanging in the other channels too was slower, by its slivers, and so was pipelining.

**What is left.** Of six servers, each moves 1.67 for a chunk, and one that hangs moves 1. With three NICs of four left, each carries 1.67 + 1/3, which is 1.2 times as much. Hanging in those too, and widening
the lost channel, would bring the bytes to about 1.14, which leaves nothing for the relays' delay. Neighbours that have lost the same channel do not hang, so a lost leaf is not relieved. Smaller chunks, and slicing the lost channel among all relays, changed nothing.

**Test.** `lab/sim/tests/gray_links.rs`: `an_ordered_ring_relieves_a_degraded_server`, and `known_issue_an_ordered_ring_of_four_nics_is_dear`. The order is held by `crates/plan/tests/dataflow`.

**Cost.** A degraded server's two neighbours also talk to each other.
