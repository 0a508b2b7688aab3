# What the fixes cost

Each [bug's file](bugs/README.md) gives its own cost in availability and format. These are the times, against `5ce9171`, on 32 cores of an AMD EPYC. The two commits ran in turn, three times each.
Other tenants of the host disturbed three of the six runs, so only the second row's difference is surely more than noise.

| Median (worst) | `5ce9171` | `c83ab3f` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 181 (199) | 168 (189) |
| The same as two servers: ms | 66 (66) | **85 (108)** |
| 16 ranks, 4 KiB, all by sockets: us | 342 (368) | 344 (359) |
| The same as two servers: us | 131 (151) | 165 (168) |
| `link-bound.toml`, a step with no fault: ms | 765 (899) | 701 (751) |
| Its gray link is left after: ms | 51 (52) | 52 (105) |

The second row is presumably [H6](bugs/H6-a-neighbours-page-fault-holds-a-reader.md)'s: in direct mode a rank no longer reads its neighbours' inputs in place. A commit takes one more round trip, which may be the fourth.
These jobs are on loopback, so they do not pay for authenticated payload, which took a job from 1.08 to 0.90 GB/s, or for watching idle links.

On a quiet host, four runs of `link-bound.toml` at `7342c6b` took 690 to 696 ms a step, against 690 to 695, and the gray link then cost 1.016 to 1.027, against 1.014 to 1.023.
One of three runs at `8a05270` exited with 1, though its link was left in 46 ms and then cost 1.017. Its rulings were not kept, and the seven runs since have not repeated that.
Its likely cause is a switch that lost its processor, which the guarantees list among P4's limits. In a copy of the scenario with four servers, we stopped processes every 2.3 s, for one run each. One switch for 200 ms gave that symptom:
status 1, by 44 false reroutes, with the gray link left in 61 ms. One switch for 80 ms, three other processes for 200 ms or the coordinator for 900 ms did not. All of them together for 200 ms broke the 15% instead. That is no proof of what happened in the first run.

The README's own figures have not been measured again.

## The later fixes

The same six runs were made again with these. Other tenants of the host disturbed three of them.

| Median (worst) | `5ce9171` | `8d84c04` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 179 (195) | 180 (208) |
| The same as two servers: ms | 71 (80) | **91 (94)** |
| 16 ranks, 4 KiB, all by sockets: us | 284 (297) | **377 (391)** |
| The same as two servers: us | 107 (115) | **144 (154)** |
| `link-bound.toml`, a step with no fault: ms | 695 (704) | 699 (699) |
| Its gray link is left after: ms | 49 (50) | 52 (54) |
| And then costs | 1.018 (1.021) | 1.018 (1.021) |

Each figure below is from its bug's file.

| Fix | Time and processor |
|---|---|
| [X1407](bugs/X1407-the-loss-of-the-first-of-two-fences.md) | With two ranks or two servers, the first side learns of each commit one round trip later |
| [X1405](bugs/X1405-two-causes-for-one-failure.md) | A failure is known one message later; 15 ms more if the first member is silent, and 25 to 100 ms if two deciders are |
| [K10](bugs/K10-the-count-after-an-error.md), [W4](bugs/W4-ctrl-c-is-swallowed.md) | About 0.1 ms of the main thread in each call of PyTorch's: 78 µs became 177 for one rank. The fixes to those fixes add a system call for each handler, a native call and a walk of the stack |
| [H6](bugs/H6-a-neighbours-page-fault-holds-a-reader.md) | One more copy of each input under `graywire launch` too, which was not measured there |
| [X2](bugs/X2-two-jobs-with-one-key-and-port.md) | A job that starts with its spares begins 5 s late, and a replacement on another machine waits 0.4 s |
| [X2403](bugs/X2403-a-win-is-read-after-its-voters-have-exited.md), [X2408](bugs/X2408-a-lone-resync-fills-the-log.md) | One more round trip in a shrink after half the ranks have exited. Up to 1 s more for a resync that the others come to late |
| [A9](bugs/A9-hosts-alone-are-late.md) | A network that loses 0.1% gets 1.4 times a clean one's probes. Simulated calls took 1.01 times as long at the median, and up to 1.43 beside a tenant, before part of the fix was undone. A dead link in a busy job is left up to 20 ms later |
| [R15](bugs/R15-duplicates-hide-loss.md), [X2701](bugs/X2701-sudden-reordering-passes-for-loss.md) | Up to 1.2 Mbit/s of probes for 2 s after a late or doubled frame. Loss on a link that reorders is found 16 ms later |
| [R16](bugs/R16-stale-sender.md) | A step that spans a partition takes 10 to 25 ms longer. In 2,000 seeds 12,901 calls failed, where 12,793 had |
| [R13](bugs/R13-gray-kept-beside-slow.md), [X2704](bugs/X2704-one-slow-link-of-two-is-left.md) | A server whose other link has a quarter of its rate is slower than it was with the gray one. One link of two at half its rate costs 1.90, and had cost 1.57 |
| [R9](bugs/R9-short-calls.md), [K5](bugs/K5-one-way-rails.md) | Twice the messages in some short direct calls. Up to eight more small frames for each acknowledgement on a path that works one way |
| [X1901](bugs/X1901-agents-miss-an-idle-link.md), [S4](bugs/S4-dscp-erased.md) | An agent takes seven descriptors a port, sees a lost carrier up to 8 ms later, and begins to colour one round later |

| Fix | Availability |
|---|---|
| [X1407](bugs/X1407-the-loss-of-the-first-of-two-fences.md) | If the store's process is lost in the same commit as one of two sides, the other is fenced, and that may now be the first |
| [X2410](bugs/X2410-a-shrink-joins-counts-that-mean-different-calls.md), [X3001](bugs/X3001-a-shrink-that-timed-out-keeps-its-count.md), [X3003](bugs/X3003-a-regrowth-by-recover-adds-up-different-steps.md) | Some shrinks, and most regrowths, need a `resync` where none was needed |
| [X2401](bugs/X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md) | While a rank that was left out is silent, a shrunk job ends with the last of its founders |
| [X2](bugs/X2-two-jobs-with-one-key-and-port.md) | Without `GRAYWIRE_LAUNCH`, a running rank cannot be replaced from elsewhere, and two replacements for one rank that start together end the job |
| [X1104](bugs/X1104-init-outlasts-its-timeout.md), [X2501](bugs/X2501-a-recovery-takes-several-timeouts.md), [X2301](bugs/X2301-staggered-joins-never-meet.md) | A start or a recovery that fitted only by overrunning its timeout fails. A retry may time out a margin early |
| [X2411](bugs/X2411-a-confirmed-send-is-ok-unconfirmed.md), [X2409](bugs/X2409-any-error-passes-for-news-of-a-replacement.md) | A rank that is sending to a silent one hears of another's failure only at that send's deadline. After several losses at once, the first receive from each rank that was not named fails |
| [K10](bugs/K10-the-count-after-an-error.md) | Any other exception that leaves one of PyTorch's calls fences, as from unpickling an object |
| [K27](bugs/K27-an-exit-is-faked-in-the-handshake.md) | Where a kernel cannot sign, or is older than Linux 5.4, a lost server is noticed only at the deadline |
| [K23](bugs/K23-the-storm-at-4096-ranks.md) | A late link is not found while its emulator is over a tick behind |
| [X2902](bugs/X2902-hosts-probes-slow-a-healthy-job.md) | With three fixes undone, hosts alone again often miss the 200 ms in a job that never pauses |

Formats changed too: votes, the log's entries, claims, the embedded store's protocol, the liveness handshake, acknowledgements, probes and reports. So builds from before and after cannot join each other.

## The third set of fixes

The same six runs again. The machine's own speed drifted by a fifth between them.

| Median (worst) | `5ce9171` | `d7762d9` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 179 (191) | 148 (176) |
| The same as two servers: ms | 71 (88) | **82 (86)** |
| 16 ranks, 4 KiB, all by sockets: us | 332 (339) | 325 (331) |
| The same as two servers: us | 104 (109) | **122 (127)** |
| `link-bound.toml`, a step with no fault: ms | 696 (697) | 694 (701) |
| Its gray link is left after: ms | 46 (52) | 52 (53) |
| And then costs | 1.018 (1.023) | 1.026 (1.026) |

| Fix | Cost, from its bug's file |
|---|---|
| [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md) | From five servers on, 10 to 38 more small messages a call |
| [A9](bugs/A9-hosts-alone-are-late.md) | Healthy jobs on slow links take up to 11% longer a step. Twelve ranks on four cores with calls of 16 KB take 6 to 9 ms, where they took 4 to 5 |
| [X2701](bugs/X2701-sudden-reordering-passes-for-loss.md), [R15](bugs/R15-duplicates-hide-loss.md) | A switch finds a loss of 2 to 75% 16 ms later, and a link that reorders carries up to 12 Mbit/s of probes after a loss |
| [R9](bugs/R9-short-calls.md) | Up to twice the messages in a short call beside a much weaker server |
| [R6](bugs/R6-a-gray-spine-is-never-left.md) | Up to 15 more sockets for each NIC, and a firewall must admit any source port unless `GRAYWIRE_PORTS` is set |
| [X2405](bugs/X2405-a-majority-goes-on-beside-its-replacements.md) | Most of a job that is lost unseen, on several hosts, comes back only on its launcher's word that the old processes have stopped |
| [X2903](bugs/X2903-fenced-just-after-a-recovery.md) | A rank that is starved of processor time fails more calls, in place of being fenced |
| [X3801](bugs/X3801-ranks-that-restart-singly-never-start.md), [X2301](bugs/X2301-staggered-joins-never-meet.md) | A start or a join that is a retry may time out early |
| [X4602](bugs/X4602-no-exit-is-seen-where-kernels-cannot-sign.md) | Where a kernel cannot sign, a child process for each liveness connection |
| [X4604](bugs/X4604-a-large-recovery-floods-its-cores.md) | Beyond 256 ranks with no store, news is repeated more slowly, and a server that is badly cut off may be fenced |

The commit protocol, the log's entries, the liveness handshake, the heap's header, probes, reports and plans changed again.

## The fourth set of fixes

The same six runs. The older build's small calls varied by a half between runs, so the third and fourth rows are rough, but every run of the newer was slower. Which fix that is owed to was not traced.

| Median (worst) | `5ce9171` | `55962ea` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 152 (162) | 159 (165) |
| The same as two servers: ms | 59 (75) | **76 (83)** |
| 16 ranks, 4 KiB, all by sockets: us | 286 (328) | **413 (423)** |
| The same as two servers: us | 84 (112) | **127 (140)** |
| `link-bound.toml`, a step with no fault: ms | 692 (693) | 698 (698) |
| Its gray link is left after: ms | 46 (48) | 52 (52) |
| And then costs | 1.018 (1.022) | 1.019 (1.024) |

| Fix | Cost, from its bug's file |
|---|---|
| [X6101](bugs/X6101-parameters-that-the-forward-pass-moves.md), [X7201](bugs/X7201-a-rollback-leaves-its-flag-behind.md) | `train` keeps a second copy of the weights and of modules' attributes, and renews it at each step |
| [X8310](bugs/X8310-a-ranks-own-attribute-beside-a-buffer.md), [X9302](bugs/X9302-optimizer-state-that-backward-moves.md) | Each step of `train` makes two to six more collectives, digests every attribute and buffer twice, and copies the state of an optimizer that is not PyTorch's own |
| [X6002](bugs/X6002-exits-at-once-are-never-seen.md) | Among up to six servers, up to ten liveness connections a rail |
| [X6701](bugs/X6701-a-first-volley-silences-a-slow-link.md) | In direct mode a dead link is left up to 48 ms later |
| [X7004](bugs/X7004-a-destroyed-socket-passes-for-an-exit.md) | An exit that shows only as a reset is told 200 ms later |
| [X6003](bugs/X6003-a-timeout-in-a-recovery-shifts-a-stream.md), [X6005](bugs/X6005-an-interrupted-transfer-shifts-its-stream.md) | A transfer that is interrupted, or whose recovery times out, breaks its stream until a `resync` |
| [X5303](bugs/X5303-a-cut-in-a-recovery-names-a-healthy-rank.md), [X5901](bugs/X5901-a-recovery-that-times-out-leaves-the-last-cause.md) | A rank that is back only just in time, or whose recovery timed out in doubt, is fenced |
| [X6401](bugs/X6401-a-regrowth-that-the-winners-missed.md), [X6212](bugs/X6212-the-end-of-a-process-with-the-same-incarnation.md) | Some shrinks after a regrowth time out, and a quorum with shared incarnations needs its launcher's word |

Frames' tags, votes, the log's entries and the list of ranks changed again.

## The last set of fixes

The same six runs, on a quiet host. Every run of the newer build was slower in the second to fourth rows. The small calls take about 1.7 times as long, and which fixes that is owed to was not traced.

| Median (worst) | `5ce9171` | `f4703a2` |
|---|--:|--:|
| 16 ranks, 64 MiB, all by sockets: ms | 145 (149) | 144 (156) |
| The same as two servers: ms | 63 (65) | **73 (77)** |
| 16 ranks, 4 KiB, all by sockets: us | 226 (237) | **389 (447)** |
| The same as two servers: us | 89 (91) | **145 (162)** |
| `link-bound.toml`, a step with no fault: ms | 691 (692) | 692 (697) |
| Its gray link is left after: ms | 50 (52) | 43 (48) |
| And then costs | 1.021 (1.024) | 1.024 (1.027) |

| Fix | Cost, from its bug's file |
|---|---|
| [X8310](bugs/X8310-a-ranks-own-attribute-beside-a-buffer.md) | `train` makes two to six more collectives a step. A step of 300 small layers takes 2.4 times as long, and one that keeps 16 MB of activations in attributes five times |
| [X9502](bugs/X9502-a-change-since-the-last-record-raises.md), [X8702](bugs/X8702-what-is-lost-with-a-rank.md), [X9303](bugs/X9303-a-comm-hooks-state-starts-afresh.md) | `train` raises in some jobs that used to recover, rightly or with other weights |
| [X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md) | Two messages from a rank in each turn that fails a call |
| [X7302](bugs/X7302-a-shrink-forgets-a-dead-processs-count.md), [X9203](bugs/X9203-an-interrupted-resync.md), [X9205](bugs/X9205-flush-forgets-a-lost-message.md) | Some shrinks, an interrupted resync, and a message that ended with its receiver each need a `resync` |
| [X9207](bugs/X9207-an-old-winner-goes-on-beside-the-next.md) | A shrunk communicator ends with the regrown job's first collective |
| [X9401](bugs/X9401-a-name-or-a-launch-goes-unheeded.md), [X9407](bugs/X9407-a-restart-by-torchrun-sums-a-lingering-rank.md) | Some replacements that are started by hand need the job's `GRAYWIRE_LAUNCH`, or `GRAYWIRE_ATTEMPT=latest` |
| [X8601](bugs/X8601-a-late-fin-holds-its-port.md) | An exit behind a cut of over an hour is never seen |
| [X9101](bugs/X9101-a-peers-pause-beside-a-queue.md) | In direct mode a dead link is left up to 48 ms later in a job that has lately filled long queues |
| [X9404](bugs/X9404-builds-that-differ-in-python-join.md) | A change to the Python package needs a restart of the whole job |

Claims, the list of ranks, the log's entries and the engine's messages changed again.
