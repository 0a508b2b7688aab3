# X3503: Hosts alone leave some links when all begin to lose alike

**State:** open.

**How it showed.** In 60 simulated jobs every link began at once to lose the same share, from 0.2 to 30%. In 35 of them links were left, often one of each server. Before the fixes of A9 it was 31.
Those links do lose, so P4 does not cover them. But limit 9 of the guarantees said that none is left, and leaving them gains nothing.

**Cause.** Not traced. By the code, the server's other NICs have 12 ms and a few round trips to show that they lose as much, and their averages still hold the clean probes from before.

**Fix.** None was tried. A longer wait for them would delay every verdict.

**Test.** `lab/sim/tests/hosts_alone.rs`, `known_issue_links_that_all_begin_to_lose_alike_are_left`.

**Cost.** None.
