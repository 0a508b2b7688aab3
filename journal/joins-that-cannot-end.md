# Joins and shrinks that cannot end

## A subgroup beside the job

A rank that waits in a subgroup's join, for one that waits in the job's, [stands for ten minutes](bugs/I3-subgroup-loop-stands-for-a-join-timeout.md).

| Option | Why not, or why |
|---|---|
| Join the job in the background | The replacement's `init` returns, and its resync then waits in the same way |
| End a subgroup's join at any exit or replacement | It fails joins that would have succeeded, and misses a peer that has only had an error |
| Ask the members, and give way to any that is joining the job | Built first. A peer's other thread may be in a plain recovery, and that program had worked |
| The same, but only if the job needs a resync or is changing its members | Chosen. It asks for no resync that was not needed, and took 1.5 s |

Questions are asked only while the job is not whole, twice a second, of eight members and eight replacements at most. Those that give way join the job, so the answer spreads.

## Leaving an epoch that nobody can end

A shrink [waited for the old epoch's close](bugs/V4-a-lost-host-blocks-a-shrink.md). Safety does not need that: a frozen vote lets no later call commit, and the view chooses the winner. The close only says how fenced calls ended.
To leave at once would fence members that a moment's wait spares. So a shrink waits 2 s, or half its timeout, and for its open calls. The calls in doubt go to the new communicator without their numbers, since its records would otherwise settle them wrongly.

At 840d7365 and one small fix, 400 seeds each of `rivals.rs`, the competing shrinks and the fuzzers of counts and messages held, as did 2,000 of whole programs. The model of views is written apart from the engine, and has none of these changes.
