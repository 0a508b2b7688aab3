# Failures by a tree of relays

## The problem

Without the store, every member asked the nine deciders and each of those told every member. The busiest real rank sent 12,000 to 365,000 frames at 4,096. In the simulator, even with
[retries that back off](backing-off.md), 288 ranks that lost a server and the store did not name that server, and a run of 1,024 had not ended after seven times as long as it now takes.

## Options

| Option | Outcome |
|---|---|
| The tree of votes, with a timer to go round a silent parent | Rejected on paper. A failure is nearly always a break in that tree, and each level would spend a timeout of a margin that has room for four |
| Gossip with random peers | Rejected on paper. It gives no bound on the time, and nothing merges on its way to the deciders |
| **A tree of its own, in which each member has three parents** | Chosen. A lost parent costs no time, and a member has at most 36 children |

Evidence is a semilattice, so a relay merges what it is asked with, answers, and passes on only what was news. Closes and exits are flooded, and go to a server's other members too.
A member that no parent answers asks three others, and after three such attempts the deciders. The commit protocol and its model are unchanged: only who carries the evidence differs.

Reports, excuses and shrinks [followed later](trees.md), with a narrower tree and no falling back on the deciders. This page has the first version's figures.

The margin gains twice the round trips that this takes, by the NICs' recent measure. Up to 125 ms of that fits in the usual margin. It has a test, and its gain at size was not measured.

## Figures

Single simulated runs of `scenarios/direct/lost-server.toml`.

| The busiest rank's frames | 256 ranks | 512 | 1,024 | 2,048 | 4,096 |
|---|--:|--:|--:|--:|--:|
| All talk to the deciders; an earlier version of backing off | 12,200 | 2,900 to 10,500 | 16,100 | 74,000 | |
| Relays | 7,400 | | | | 7,800 |
| Relays, and the store is lost too | | | 5,500 | | |

That misses the aim of 1,500, though it no longer grows. The median rank alone has 1,200, since it pings four servers all through a call that is overdue, and the root asks each child in the tree of votes how far it has got.

With relays forced on from seven members, 1,500 seeds of `campaign` and 1,500 of `campaign --forgetful` broke no promise.

## What went wrong

A report with nothing in it seemed useless, so the first version did not send it. But its answer was all that showed a member that it was not cut off, and 596 of 1,016 were fenced. It now becomes a question to the parents.
