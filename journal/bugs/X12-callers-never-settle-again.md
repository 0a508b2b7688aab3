# X12: In two simulated jobs, callers that lose the first of two servers never settle

**State:** mended. It was the fault of the campaign's callers.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In rejoining seeds 71101360 and 71300737, of 16,000, the unruly callers' subgroup never commits again once the first of two servers has been killed. No sum was wrong and no outcome split.

**Cause.** In both, the callers asked only to shrink, where every shrink must time out, as in [X9](X9-callers-never-settle.md). A recovery would have succeeded.

- In 71300737 rank 0, of two members, had won a shrink that the store never had, and made 235 calls. It was then lost unseen. That was after the job's last step, and the simulator had decided at that step whether the callers might go back to recovering.
- In 71101360 ranks 0 and 1, of four members, were killed just after they had accepted a claim for rank 1 alone. Their exits were seen, and showed those votes. They are a quorum, so the others cannot tell that they had not won and gone on ([X2404](X2404-every-witness-of-a-shrink-is-lost.md)). The simulator allowed only for exits that nobody saw.

**Fix.** The simulator asks anew in each round, from half of the callers' time on, whether their shrinks must time out. A rank counts toward that if a process of it ended unseen or after a vote, and only until its replacement has been through a join of the subgroup.
That last condition is new, and answers an objection to X9's fix: callers could go back to recovering where a shrink ought to succeed. The library is unchanged.

**Test.** `lab/sim/tests/known_failures.rs`, `callers_that_lose_the_first_of_two_servers_recover_where_they_cannot_shrink`.

**Cost.** None.
