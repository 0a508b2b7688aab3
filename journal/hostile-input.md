# Hostile input

What a stranger can and cannot do is in [the guarantees](../docs/guarantees.md#strangers). This is how we
found out.

## Getting past the checks

Random bytes die at the CRC, and with the CRC mended they die at a tag, so a fuzzer for each parser would
test little but SipHash. Most of the risk lies behind the parsers, in state machines that believe what they
read. So the two main targets run a whole job, four engines and their leaf, and add altered copies of the
messages that it really sends:

- The **stranger** reads every frame and mends CRCs. Every sum must be right, and no link may leave service.
- The **insider** has the key, signs what it alters, and reaches shared memory and the log too. Nothing may
  panic or hang.

Our first meddler waited for the nth message of one sort, and libFuzzer ran it 38 times a second. The present
one draws at every message, so that even random bytes make many forgeries in each job. Without
instrumentation it runs 470 jobs a second, and it was that, and not libFuzzer, which found the one panic.

| Target | Covers | Runs with libFuzzer |
|---|---|---|
| `stranger` | Frames, segments, acknowledgements, scouts, reports, notices | 8,718 |
| `insider` | Those, and letters, log entries, verdicts, offers, re-plans | 19,091 |
| `datagram` | Envelopes, trains | 896,360 |
| `partial` | Encoded sums | 292,413 |
| `scenario` | Files and `--set`; also 2,890 with one number made extreme | 832,634 |
| `history` | Reading and judging; also 1,683 extremes | 4,345,686 |
| `settings` | A rank's environment; also 340 extremes | 91,683 |
| `control` | Questions and answers | 538,031 |
| `store` | The embedded store's file and protocol, with valid tags | 13,916 |

After the fixes, 210,219 more jobs on random bytes, a quarter of them strangers, broke nothing. Rosters and the
lab's messages have property tests beside their code. These are runs of minutes, with overflow checks and
without AddressSanitizer. etcd's replies, the lifeline's greeting and a spine's ports are not fuzzed.

## What was wrong

Fuzzing found one of these, and reading found the rest.

| Flaw | Fix |
|---|---|
| A stranger on a link could take it out of service. A probe may claim to stand for 65,535 frames, which only simulations need, and enough of those wrap the count into a loss | A train counts as one frame, unless the link's authentic reports say that trains are in use |
| Runs with the same `GRAYWIRE_KEY` numbered their segments alike, so one run's recording would pass in the next, even with `authenticate_data` | Frames use a key made from the secret and rank 0's nonce |
| The control endpoint rested 1 ms after every datagram, so a thousand a second of junk would lock operators out | It discards up to 256 between rests |
| An authentic log entry that named a rank beyond the job panicked every engine (fuzzing) | Entries are checked against the job's size |
| A repeated fragment of another length would overrun its receive, and panic | The first stands |
| A history could make `graywire check` allocate any amount | Slices are digested in parts, and impossible calls are refused |
| `abandon` returned while a committed result was still being copied out, so an array could change behind Python's `KeyboardInterrupt`. `close` could leave half a result | `abandon` finishes the copy, and `close` waits for it |
| A lease ended with a store and no fence, so on ARM a peer might see a reused buffer and a live lease | A fence. No test can show this on x86 |

We expected the sums' decoder and the scenario reader to break first. Neither did.

## Authenticating payload

With `authenticate_data` off, the same stranger made 20 sums wrong and 60 calls fail in 1,736 jobs. With it
on, none in 52,000. One who cannot read frames must guess a segment's number: at most 8,193 of 2^64 are accepted.

The transport's two ends together (`--example cost`, best of 200, at a load of 63 on 32 cores):

| Frame | Checksummed | Authenticated | Ratio |
|---|---|---|---|
| 1,024 B | 3.5 GB/s | 1.5 GB/s | 2.3 |
| 1,400 B | 5.4 GB/s | 1.7 GB/s | 3.1 |
| 8,900 B | 9.5 GB/s | 3.0 GB/s | 3.1 |
| 65,000 B | 9.0 GB/s | 3.1 GB/s | 2.9 |

**It stays off by default.** It trebles the transport's work, and stops only someone who is already reading the
gradients, since nothing is encrypted. We considered turning it on whenever a job spans machines, but those
are the jobs that the processor limits. Turn it on where others can see the network.

## A forged reset was an exit

One segment, forged by someone who could read a lifeline's sequence numbers, failed a step and left a healthy rank
dead to the job. We first let that stand, reasoning that the close is sent after the process has died, so that nothing
can sign it. That was wrong: the kernel can (`TCP_MD5SIG`), and goes on doing so for a socket whose process is gone.

| Option | Verdict |
|---|---|
| Dial again, and believe a refusal | A refusal is a reset, and as easy to forge |
| Give the accused 100 ms to deny it, under the key | Every real exit is that much later, and a paused rank cannot deny anything |
| Sign from the first segment | The strongest, but both kernels must be known to be able before dialling, and the port then swallows an unsigned connection where others refuse it |
| Sign from the proofs on | Chosen. Each end says in its nonce whether it can. It leaves the handshake's round trip open |

Only the last was built. `crates/graywire/tests/forgery.rs` forges a reset and a close; each failed the step before.

## Memory that a caller could pile up

A send now waits once its receiver is 256 MiB behind. The window is large because a smaller one turns working programs
into deadlocks: two ranks that each send before they receive.

A dropped subgroup kept 208 KB of its own process's memory after one all-reduce of 400 KB, and a turn in every round of the engine's
loop. It then kept about 2.5 KB and no turn, and now [less](bounded-turns.md). It cannot be forgotten altogether, since members drop it at different moments and
may open it again: one that began afresh would number its calls like the old ones. Counting reopenings into its name
was rejected because a replacement process does not know the count, and ending its epoch on reopening because a member that
had held on would see a step fail.

## Left as it is

- The embedded store and the lab's coordinator do not limit connections that have yet to prove the key.
- Memory that grows: about 0.5 KB for each name that a subgroup has had; a few log entries for each failure; and one
  pending plan for each re-plan that an idle communicator has not yet used. We found nothing that grows with healthy steps.

## Tests and the emulator, checked by a second reader

| Change | Verdict |
|---|---|
| The cross-traffic test's sender went from 100% of the link to 80% | Rightly: at exactly 100% a place in the queue comes free just as its next frame arrives, and it loses 0 of 10,000. But it was looser, and had lost an assertion. That is back, and a sender at 99% must meet the old bound |
| A paused switch's backlog no longer counted as new payload | Rightly, but it also hid payload sent to that leaf long after its links were left. The simulator now records when each frame was sent. With real processes the blind spot remains |
| Reports pass a host's queue that tenants have filled | Right, as they do in a switch. It is now a stated limit of P4 |
| A quiet switch's keepalives last 100 ms, up from 50 | It makes P3 harder and P4 easier; both tests' limits stand, and P4 states it |
| The restarted spine's test looks at port 1 | Right: that is leaf 1's, and port 0 must carry payload |
| The false-alarm sampler lets a run of losses take the report in its midst | Right for runs that lose frames of every size. The test's bounds and seed stand |
| Campaigns do not fail when hosts alone blame an access link for a fault elsewhere | A real limit, which the guarantees did not state. They do now |
| Two of the three large model checks were dropped because they did not finish | Less is covered: three overlapping collectives, and two epochs with two collectives |

## The tests behind the table of strangers

Those with no file named are in `tools/cli/tests/network/strangers.rs`.

| Who | Cannot | Test |
|---|---|---|
| Sends to the ports | join, give an order, take a link out, change a result | `who_can_send_to_the_ports_can_neither_join_nor_order_nor_disturb`; `no_user_of_any_machine_reaches_libfabric_s_listener`; `python/tests/test_keys.py` |
| Also reads the traffic | join, give an order, take a link out | `who_can_also_read_the_traffic_gains_nothing_by_repeating_it`; `a_recorded_order_is_obeyed_neither_by_this_run_nor_by_the_next` in `control/client.rs`; the fuzzer's `stranger` and `store` |
| | fake an exit | `crates/graywire/tests/forgery.rs` |
| | change a result, stall a flow | `crates/transport/tests/integrity.rs`; the fuzzer's `stranger` |
| Also drops it | change a result | `payload_that_is_altered_on_its_way_changes_no_sum`, and its like in `nccl.rs` |
| Another user | read the key, shared memory, inputs or flight records; take a directory's name | `another_user_reads_nothing_and_takes_no_name_that_a_job_needs` |
| | take a socket's name | `another_user_who_takes_the_names_of_dead_ranks_holds_up_no_replacement` |
| | mislead `status` | `another_user_misleads_no_status` |
| | cut the job off from its agent | `tools/cli/tests/agent/strangers.rs` |

## Targets for the newer parsers

Nine more targets were first kept as a patch, and are now in the tree. They need a few lines in the product, and came after the code that was audited.
Each ran for up to 90 s on `961441d0`, on a busy machine.

| Target | Covers | Inputs | Found |
|---|---|--:|---|
| `gnmi` | Notifications, counts and hosts' answers | 1,898,573 | |
| `port_map` | The tables of switches and ports | 76,271 | |
| `rendezvous` | Announcements and notes of NCCL's lent buffers | 150,487 | |
| `queue_pairs` | The RDMA carrier's control messages | 15,842 | |
| `machine` | The election of a machine's prober, and its clues | 40,140 | |
| `relay` | Requests to a gateway of the store's tree | 8,483 | |
| `status` | Ranks' answers, as words, JSON and metrics | 11,823 | [Z4102](bugs/Z4102-status-believes-any-size.md) |
| `views` | Joins, elections, canvasses and entries, through shrinks and replacements | 1,160 | [Z4101](bugs/Z4101-a-receipt-for-no-rank-panics.md) |
| `trains` | Heads and cargo in datagrams | 74 | A fault of its own: it stopped once nothing was left to send, before the repairs |

The last three stopped at their findings, and have not been fuzzed since. Snapshots and the seats of the store's tree have no target.

We had taken `insider`'s clean runs to cover the messages between servers. [They did not](bugs/Z4100-the-insiders-forgeries-are-refused.md). A forger that copies the product's signing goes stale in silence, unless it checks itself on real messages.
