# Z2302: A starved job of 72 ranks gives one failure two causes, with no cut

**State:** open.

**Found by.** The outside check, in `trees-failures` with seed 230118, on `9af1d7ac`.

**How it showed.** Before any fault, 72 ranks shared six cores with other work, and a step ran out of time. 71 were told that "the deadline passed with every rank answering". Rank 32 was told, 0.16 s after the first of them, that "rank 41 (server 10) stopped answering".
The outcome and the step were the same. It was one of 901 failed steps in that run.

**Cause.** Not traced. [X1405](X1405-two-causes-for-one-failure.md) needs a cut, or a store that forgets, and here was neither. Ranks that wait for a core may look cut off, and the store's entries now pass through two such ranks.

**Fix.** None yet.

**Test.** `audit/check/run --only trees-failures` on overloaded cores. It is rare.

**Cost.** No result is wrong. A program that shrinks away `error.server` could ask for different shrinks, of which only one wins.
