# A spare takes a silent host's place at once, under any script

## The problem

The launcher logged `is silent` 2 s after a host had lost power. Outside `train` it then waited for the ranks' own timeout, with a spare idle.
An unchanged Trainer job lost 77 and 95 s with a timeout of 60 s, and the default is 30 minutes. The reasoning had been that a restart costs
a reload, so a silence that might end should be waited out. But nearly every silence of 2 s on all of a host's networks is a lost host.

## The decision

With a spare there, silence ends the job as it does under `train`. The old ranks are killed, since a handler of `SIGTERM` that saves a checkpoint
would wait 30 s for the lost rank. Such a restart is allowed ten times by default: whoever gives `--spares` wants them used.
A rank may fail before the silence shows, so that failure's verdict now waits until every host has stopped its ranks or fallen silent.

It is not done once some host's ranks have all ended well. The collectives are over then, and the silent host may be saving the result.

## Two jobs must not run

Ranks under `train` look at their lease before each step. Another script never does, and a host that is only cut off could write its checkpoint over the new job's.

| Option | Why not |
|---|---|
| Hold each collective until the lease is renewed | It covers neither a write that is under way nor another backend |
| The launcher kills its ranks when the lease lapses | Each change of leader lets all leases lapse for a moment, and a paused launcher kills nothing |
| **The fork server stops the ranks' process groups while the lease has lapsed** | Chosen, and the only one built. It reads the lease's memory every 20 ms, whatever the launcher is doing |

The lease is 1.5 s and a host is given up after 1.8 s. The cost is that such a job now stands while its launchers have no quorum, as one under `train` does.
So it is enforced only where a spare could be used.

## Figures

| From the loss of power to the new job's forks | Runs | Median | Worst |
|---|--:|--:|--:|
| Virtual time, 3 hosts and a spare, 2% of datagrams lost: a follower | 80 | 2.35 s | 2.55 s |
| The same: the leader | 40 | 2.95 s | 3.8 s |
| Trainer with distilgpt2 on 3 namespaces and a spare, a timeout of 1,800 s, on a busy machine | 1 | under 2.7 s | |

That Trainer job's first new step ended 16 s after the loss, at 4 s a step. It repeated three steps with the same losses.

## What failed

The first test of the 5 s took 5.1 s in one case of twelve. The leader had been lost, and a lost datagram had made the election take 0.85 s.
After 0.6 s the old leader's silence began to count afresh, since the whole network might have been down. That step is now a slope:
the silence that is already known counts for less, by as much as the election was late. The same case takes 3.8 s.
