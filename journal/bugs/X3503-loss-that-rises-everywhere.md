# X3503: Hosts alone leave some links when all begin to lose alike

**State:** partly mended. It is now rare in the simulator, but [not with real ranks on busy cores](OG4-links-that-lose-alike-are-left.md).

**How it showed.** In 60 simulated jobs every link began at once to lose the same share, from 0.2 to 30%. In 35 of them links were left, often one of each server. Before the fixes of A9 it was 31.
Those links do lose, so P4 does not cover them. But limit 9 of the guarantees said that none is left, and leaving them gains nothing.

**Cause.** The server's other NICs told of far less than they lost. A loss of 10% or more passes for a full queue, so they discarded most of their trains, and the few that counted were averaged with the clean probes from before, and with 200 more that every average starts from.
At 30% the links were taken for silent, which asked the others nothing. And once a server's other NICs were out, the last had no control, and was left for what the whole network lost.

**Fix.** A NIC that begins to lose probes which it cannot count says so, for up to a second, and starts its quick average afresh. Meanwhile a verdict of 3% or more waits up to 100 ms for it, or until it is sure if it has counted a loss. Any verdict waits if it has counted over 0.3%.
Sparse echoes end a silence if the others lose heavily too. The 200 clean probes are dropped after four runs of losses, a test among lossy links is always strict, and a network stays lossy when the last control is left.
In 36 such jobs, links were left in 17 before, 116 in all. Afterwards it was 4, and 10 in all.

**Failed attempts.** A wait of 80 ms alone left links in 9 jobs of 24. With the 200 probes dropped too, and a further sign for sparse echoes, it was 13 of 36.

**What is left.** A NIC's estimate from a few dozen short trains is at times under a third of the truth.

**Test.** `lab/sim/tests/hosts_alone.rs`: `links_that_all_begin_to_lose_alike_stay` and `known_issue_now_and_then_one_of_them_is_left`.

**Cost.** A heavy loss is left up to 100 ms later if the server's other NICs have just begun to meet full queues, or up to a second later if they have counted losses too, as is any loss if those are over 0.3%. The NICs of a server tell each other one more bit.
