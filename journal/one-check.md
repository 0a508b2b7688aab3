# One check from outside

## The problem

There were two black-box checks: the first audit in `audit/*.py`, of 4,000 lines, and `audit/check/`. Each had its own client, oracle, record, judge and network.
The first was seldom run, and so what only it tried went unchecked. The last whole check had run two of its 37 trials.

## The options

- **Have the check call the first audit's scripts.** That is one command, but still two of everything, and its findings would not be told apart from known issues.
- **Delete it.** Reading both showed far more that was its alone than the three things that had been listed.
- **Write those trials again on the check's worlds and judge.** This was chosen. They come to about 1,300 lines.

## Where each part went

| In the first audit | Now |
|---|---|
| `machine.py` | `across.py`, which the trial `across-etcd` also runs in every whole check |
| `replay`, `junk`, and the intruder of `direct` | `strangers-*` |
| `lone`, `lone-ordered`, `bulk*` | `lent-*`. Buffers are now private mappings as well as shared ones. Only private memory is overwritten early, so the old trials never met that |
| `processes*`, `silences`, `direct`, `direct-silences`: kills at the commit point, mismatches, names, etcd's leader | `names-*` |
| `flapping`, `direct-flapping*` | `flaps-*` |
| `direct-links`, `direct-naps`, and their routed network | `routed-onsets` |
| `direct-idle`, `-waking`, `-rest` | `unwatched-*`. The old trials were written for a default that has since changed, so the new ones ask for it |
| `operator`, the relapse of `gray-links`, and what listens | `operator` |
| `own-store` | `default-store` |
| `edges.py`, `backend.py` | `backlog`, `torch-straggler`. Their operations and forks were already in `types-direct` |
| `unruly*.py` | `unruly-*`, with the same jobs, odds and 80 s |
| `network*`, `storm`, `embedded`, `*messages`, `*congestion`, `direct-tenant`, `-busy`, `-watched`, `gray-links` | Deleted. `fabric-*`, `harmless`, `tempest-*`, `etcd-chaos`, `heirs-*`, `post-*` and `direct-*` try the same faults |

## What differs

- **Looser,** [until that was undone](bugs/BU45-the-check-was-loosened.md). A call has the check's 50 ms to wake, where the first audit gave 10, and its unruly callers none. A needless failure is unsure after a stall of 0.1 s, where it took a quarter of the deadline.
  `heirs-*` replace members of a shrunk job with `graywire store` and etcd, and no longer with the default store. The four minutes of `long-congestion`, which no whole run included, are gone.
- **Stricter.** A slow etcd excuses no fence. A rank that wakes after a flap may not leave a link that all have taken back. Joins are timed, and a pause excuses a late call by 50 ms, and not 100 or 250.

## Do the new trials find what the old ones did?

The first audit's standing findings were a late link by hosts alone, a late link after one tiny call, and an error that names nobody beside a NIC of 10 Mbit/s.
The first run of the new trials, with seed 420001, had those three and no other: 224 ms; 204 and 629 ms; and five such errors. Every lie that was planted was caught.

Their first form had one mistake. A rank that labels its call with another step is told its own label, as the first audit knew, and the rule that all are told one step broke on that. That rank must now be told exactly its label.
