# AU5: Several dead rails stall a call, with the detector off

**State:** open.

**Found by.** A tester, on the unchanged programs of `feadc611`. It is a regression of [the window for retries](../retry-window.md).

**How it showed.** With `GRAYWIRE_DETECTION=off` and a deadline of 3 s, 24 servers of 4 NICs summed 64 KiB, and three of their four leaves went silent at once. Steps failed, and a healthy rank was named. `c39960d5` ended the call in 1.1 s.
With one silent leaf, the longest step took 0.08 s. With `GRAYWIRE_DETECTION=host` and 32 servers, it took 0.25 s. Those times are from a shared machine.

**Cause.** Mostly that a silence counts as a round trip (`presumed` in `crates/transport/src/retries.rs`). Dead rails make many flows late, as a queue does, so all the rank's retries slow down and its searches begin later. Checks on dead rails also take most places.

**Fix.** None is applied. It must keep [LM6](LM6-checks-of-paths-keep-a-shared-queue-full.md)'s rule, that behind a shared queue no loss or delay raises a server's own traffic. Two patches were built:

1. [Answered NICs first](AU5-answered-nics-first.patch). Their checks get places first, and a silence no longer puts off a search.
2. [A NIC's own silence](AU5-a-nics-own-silence.patch). In addition, a NIC's silence counts as no round trip once another NIC has had a quick answer.

Each passed the tests of the transport and multipath crates, and the simulator's `tunnels`, `shared_hosts`, `scale`, `gray_links`, `hosts_alone`, `known_failures`, `faults` and `direct`. No other suite was run. Each makes the simulated case below meet its limit, but neither mends the script.

The times are the longest call in virtual time, with one seed. The script ran on an overloaded machine, often several at once, so its counts are only a guide.

| | 8 servers, s | 16 servers, s | Runs of the script with no error |
|---|--:|--:|--:|
| As it is | 1.67 | 2.97 | 0 of 2, by the tester |
| Patch 1 | 0.53 | 1.31 | 1 of 5 |
| Patch 2 | 0.60 | 1.00 | 2 of 6 |
| Only the first half of patch 1 | 0.95 | 1.86 | Not run |
| Checks need no place | 0.84 | 1.81 | 0 of 2, with patch 1 |
| Copies need no place | 1.65 | Calls failed | 0 of 2, with patch 1 |
| No silence counts as a round trip, which undoes a part of LM6's fix | 0.52 | 1.01 | 2 of 2, with patch 1 |
| Only the NIC with the fewest late flows counts, which failed LM6's test | 0.58 | 1.74 | Not run |

A simulated server has a rank for each NIC, and the script's has one rank. What still holds up the script under patch 2 is not known.

**Test.** Expected to fail: `known_issue_a_call_is_slow_to_find_the_last_rail` in `lab/sim/tests/dead_rails.rs`, and `audit/repros/links/AU5-dead-rails-stall-a-call.py`.
