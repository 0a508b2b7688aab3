# How the ranks of a server work together

## The problem

Eight processes must reduce through shared memory, lend each other their NICs mid-step, and survive any of
them being killed or paused at any instruction. The same code has to run in the simulator, serve nine
collectives and subgroups, and keep a server's memory near three times one rank's buffers.

## Options

| Option | Why it lost or won |
|---|---|
| One shared arena for each communicator and epoch, with queues that NICs pull from | Balances itself. But a rank that dies holding a claimed chunk wedges it, a paused rank can write into live memory (hence a fresh arena for every epoch), and a subgroup's relays would need ranks outside the group to map it |
| A daemon for each server that owns all NICs | Simple, but one more process to deploy, and one whose death takes eight ranks |
| **Ranks as actors**: each writes only its own heap, and they pass descriptors | No shared mutable state but single-writer rings. A kill or pause needs no special case, epochs need no new memory, and the simulator passes the same messages through a queue |

These were compared on paper; only the third was built.

## What follows from it

- **A plan is a dataflow graph for one rank.** The executor knows three actions and three paces, and nothing
  of rings, trees or which collective it runs. Every collective gets failover and an agreed outcome for free.
- **The author routes; couriers judge nothing.** The first sketch had a courier hand a letter back when it
  learned that its link was sick. If the author had not heard yet, the letter would bounce between them.
  Now the author recalls what it sent, and nothing else can move a letter.
- **A borrowed block is never lent on.** If B lends A's block to C and then dies, A reuses it while C is
  about to copy it out as a committed result. So a relayed result is copied once, on the detour only.
- **Feeding is gated on the author's unacknowledged bytes, not on a NIC's queue.** A rank whose own link is
  out would otherwise starve behind peers that refill their own NICs first.
- **A detour takes a whole rail.** At first it changed only the sick end of the path: healthy servers kept
  sending lane 3 from NIC 3, through a spine, to the weak server's other seven in turn, so that their own NICs
  stayed evenly loaded. Now both ends move, since a rail is the shortest way round and its flows are already up
  to speed. In simulation of `gray-link` the ratio fell from between 1.06 and 1.14 to 1.03; the loser is at 9c37e1d.
- **A paused courier is no detector's to find**, since its link is healthy. The audit showed a subgroup failing
  because a rank outside it was paused. An author now passes over a courier that gets nothing through for 250 ms.

## Re-planning cannot ride on the commit

Our first sketch had the health map ride on the commit. But collectives overlap: when commit *n* arrives,
a rank may have planned *n + 6* already. Applying the map from *n + W*, for a window *W*, is safe but late:
with 77 buckets in flight and steps of 7, it is eleven steps. So the root sends *hold*, learns how far anyone
has got, and names that number. It costs one round trip of the vote tree, usually during compute, and the
very next step runs the new plan.
