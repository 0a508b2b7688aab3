# One outcome for each step

## The problem

A collective ends on thousands of ranks at slightly different moments, and any of them can die in between.
If one returns OK and updates its weights while another raises an error and retries, the replicas diverge
and nobody is told. So: never OK on one rank and Failed on another, an answer by the deadline, and no
consensus round on a healthy step.

## The first design, on paper

Servers vote by compare-and-swap on a word in shared memory. On trouble, one server writes a write-once
record, "committed through n". A live server that is behind the record fetches the result from a peer, and
every record starts fresh shared memory. Small checks had found the voting rule safe, but had not covered
ranks within a server, fetching, retries or rejoining, which is most of the code.

## Options

| Option | For | Against |
|---|---|---|
| A. As above | One vote a server | A shared word that a paused rank can write at any time; a fetch protocol that runs only in the rarest case; the simulator would have to model shared memory |
| B. Three roots, each of which must commit | Any surviving root knows the answer, so no gathering | Three times the messages at the top, on every step; still needs gathering when all three are lost |
| C. The commit carries a small result | Two hops where there were four | If the root and the one rank that heard it both die, healthy ranks have a committed step and no result |
| D. Every rank votes; the store is a log that every rank folds | One mechanism for records, membership and blame; pure, so it can be model-checked as shipped | One more hop inside the server; every rank watches the store |

B and C were rejected on paper, and A was not built. D is what ships.

In D the record is not written by anyone. Ranks append frozen votes and then a *close*, and the record is
the lowest vote before the first close. "Write once" falls out of the log's order. A rank appends its vote
only if it holds less than the lowest so far, so the record ends up at what every live rank holds, and
**there is nothing to fetch**. The price: a rank that is behind *and* takes longer than the grace (85 to
125 ms) to say so is fenced. It has then been paused or cut off for that long, or the store has.

## What the model check covers

`crates/engine/tests/model.rs` drives the shipped `Participant` with stateright. The protocol has no clock,
so the checker may freeze, close and give up at any moment.

| Job | States | Result |
|---|---|---|
| 3 ranks on 2 servers, 2 overlapping collectives, 2 freezes | 2,824,451 | holds |
| 2 ranks, 2 epochs, a takeover with the old process still running | 2,981,704 | holds |
| 4 ranks on 2 servers, 2 overlapping collectives, 2 freezes (`--ignored`; minutes) | 172,491,043 | holds |

Three ranks with three collectives and three freezes was started and not run to its end.

It catches three planted bugs: freezing less than was voted, reporting Failed on a timeout alone, and a
replacement that votes without being announced.

## What went wrong

- **The first rule for closing early was "the root has frozen".** A test that kills the root and wants the
  failure known within 50 ms failed: with no root, everyone sat out the grace. The real condition is that
  the frozen vote is one that its owner *knows to have committed*, since then every rank holds it. That is
  always true of the root and nearly always of everyone else. The rule got simpler, the test passed
  unchanged, and "closing early fences nobody" is now a property in the model.
- **A join that a record covers must not count as joined.** With the root replaced, every survivor's last
  vote is for the join, so the record "commits" a join that the root never made. Callers would leave
  `recover` only to fail again. A join now succeeds only on the root's commit.

## Not stampeding the store

Ranks take turns in 5 ms slots, twice as many in each slot as in the last, and write only if the log still
needs it. With 4,096 ranks all timing out together and the root silent, the store was asked for 78 writes,
most of them the root's 39 neighbours naming it and then closing
(`four_thousand_ranks_settle_a_silent_root_in_a_few_writes`). A healthy step makes none.

## The deadline has two jobs

"A straggler inside the deadline is no failure" and "every rank knows by the deadline" cannot both hold to
the last millisecond, because settling takes time. The last 250 ms (a quarter of a deadline under 1 s, 4% of
one over 6 s, at most 2 s) are kept for it. See `docs/guarantees.md`.
