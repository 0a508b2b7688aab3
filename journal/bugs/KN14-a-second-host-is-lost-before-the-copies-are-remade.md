# KN14, BU5: A second host is lost before the first one's copies are made again

**State:** partly mended. Steps are still lost if the second host goes before the launchers have copied the pieces, under torchrun, and in a job of two hosts.

**Found by.** `benchmarks/hsdp/recovery.py kills`.

**How it showed.** In 504 random kills, jobs went back to `start` 65 times. If no record was left, they did so with no warning.

**Cause.** Not every such loss had destroyed both copies. A killed launcher's watcher erased its host's copies at once, and a launcher that came back would have looked under another name.

**Fix.** The directory is named after the run, and outlives a launcher by a minute. Every return to `start` is logged. The benchmark gives each host its own memory, and checks each return against the files.
It now shows [2 returns in 504 kills](../life-of-snapshots.md#returns-to-start). In one, both copies were destroyed. In the other a copy was on the spare, which no recovery searched. Each launcher now looks for the run's copies once the plan has told it the run's name, and free places go first to the hosts that have the newest. At first a launcher that had yet to learn that name could be passed over, so the plan now waits for it. The 504 kills were not run again. A piece still had one copy until the next job had entered `train`.

No design closes that window: with *k* copies, *k* hosts can be lost before one more is made. [Launchers now copy pieces between jobs](../copies-between-jobs.md), so it lasts about two seconds and that copy, even with no spare and no quorum. A third copy was tried, by one changed line in `placement.py`: a run then resumed without two of its hosts. It was not kept. It takes half as much memory again, so it refuses runs that now fit, and three hosts lose the snapshot as two do now.

A `Writer`'s save has a folder, so there the window now ends sooner: once a host is silent or emptied, the others [write their pieces out](../last-copies.md). It lasts for 2 s and that write. `train`'s snapshots have no folder that all hosts share, and so go to another host.

**Test.** `python/tests/test_snapshot_calls.py`, `test_launchers_that_come_back_find_their_hosts_copies`, `python/tests/test_snapshot_oracle.py`, and `test_kn14_` in `test_run_spares.py`. `test_known_issue_kn14_` there is expected to fail. For the launchers' copies, `test_run_relays.py`. For saves, `test_kn14_` in `test_run_last_copies.py` and `test_run_rescues.py`.

**Cost.** A host whose launcher is killed keeps its copies for a minute more. Under `train` each launcher listens on a TCP port.
