# The launchers' agreement

## The problem

[The first launcher](launcher.md) held that no consensus was needed, as an old plan could only cause a needless restart. That was wrong: a restart that moves two hosts loses the snapshot.
Its plans had no numbers, it judged by silence from before its quorum, hosts drained themselves, and 66 hosts drowned their leader. Of 26 scripts for its bugs, 25 showed theirs in one run.

## The options

| | Why not |
|---|---|
| etcd, or PyTorch's rendezvous | As before: no command line names an etcd, and PyTorch's store is on one host |
| A Raft library | It assumes that voters keep their votes on a disk, and changes its members by a quorum of the old ones. Of two hosts with no spare, the survivor and a newcomer must go on |
| Terms added to the old messages | Hosts would still act on plans that no quorum had, so a leader's successor could miss one |
| **Multi-Paxos on one value, with leader leases** | Chosen. The other rows are reasoned, and only this one was built |

It stays in Python, beside the fork server, and does no I/O. Tests run whole launchers in virtual time.

## The rules, and why

| Rule | Why |
|---|---|
| A candidate announces a ballot only once a quorum follows it | A vote binds for 1.8 s. Binding votes for every candidate would make each election last that long |
| Hosts act only on committed plans | Any later quorum then has the plan |
| A new leader whose quorum has newcomers hears all launchers, or waits 1.8 s | A launcher that starts again has forgotten what it accepted. This is weaker than a disk: if the only launcher that has the latest plan is cut off just then, an older one is adopted |
| Silence counts from the quorum's gathering, on a clock that stands in a pause | An outage is not the hosts' fault. The last leader's silence counts from earlier if the election took under six periods, or its loss would cost twice the time |
| Ranks say which hosts share their pieces, and the plan keeps that | Assuming that any two hosts do would stop a large job for ten minutes whenever two lose power |
| The wait for last copies is `join_timeout` | A switch may take minutes to restart, and the user has already said how long hosts are worth waiting for |
| Followers ask, and the leader answers | Reports are spread over the period, and nothing large goes to a silent host |

## What failed on the way

The seeded test and its neighbours found these in the first draft:

- A drained or benched host kept its place, because the next job was filled before the spare had answered.
- A dead launcher whose port a newcomer had taken never showed as closed, so its copies were waited for. 13 of 500 seeds stood still.
- When the leader's rail died, the first follower to notice was blamed. A follower's loss now counts only while that network works for another.
- With 514 launchers and 2% loss, 5.4 s were only three tries of each of nine networks, and one was taken for lost. It now takes eight.
- Seed 343 of 1,500 left out a last copy: a new job had inherited a host's partners from the job before.

Testing on real processes then found [QA3](bugs/QA3-a-done-host-leaves-too-soon.md), [QA4](bugs/QA4-a-resumed-run-seats-the-empty-hosts.md), [QA5](bugs/QA5-two-drains-lose-a-second-calls-snapshot.md)
and [QA8](bugs/QA8-an-old-spare-ends-the-next-run.md). The model had one call of `train` that never ended, so it could show none of them.

The outside check's four trials of the launcher broke only the bound of 2 s. A launcher's port stayed open while Python exited, so the check took it for a spare. And a paused leader's place
was taken after 2.12 s, as candidates waited for their next period before they called anyone.

## 66 real launchers

64 hosts and two spares, each with nine networks in namespaces, on three cores, at `f9d14e79`. The ranks only held their leases and spoke to their launchers, and slept 1 s before their first step. One run.

| Fault | Seconds until all 64 ranks step | New jobs | Places that moved |
|---|--:|--:|--:|
| A rank is killed | 2.4 | 1 | 0 |
| A follower is killed; the leader is | 3.8; 4.2 | 1 | 1 |
| `SIGTERM` | 4.0 | 1 | 1 |
| A follower is cut off; the leader is | 5.2; 5.5 | 1 | 1 |
| The leader is paused | 5.2 | 1 | 1 |
| Two hosts that share no piece are cut off | 4.4 | 1 | 2 |
| Two that share one are paused for 10 s | 2.0 after that | 1 | 0 |
| Two neighbours are drained | 5.2 | 2 | 2 |
| All networks stop for 6 s; all launchers do | 0.4; 0.7 after that | 0 | 0 |
| Eight networks of nine stop | | 0 | 0 |

None of 12,950 steps was of an old job after a new one's first. In virtual time, with 2% loss and 0.1 s round trips, 514 launchers replace a silent leader within 8 s.
That is far from 2 s, because each round needs 512 answers. No more than 66 real ones have run, and those did no training through the faults.
