# Links that are full both ways, and what is left between servers

**The product did not change.** [`full-links.patch`](full-links.patch), for `03d26df3`, fills the links on two servers, but [is not merged](#why-the-patch-is-not-merged).

## The problem

Where links are the limit, the aims are 90% of their rate, and at most 1.15 times an ordered sum's bytes on a real model's gradients. Neither had been measured on such gradients.
Where processors are the limit, Open MPI still won with one core a host, and was about level on 4 x 8 and 8 x 4.

## The method

`benchmarks/direct-links/real_gradients.py` trains distilgpt2 in `bf16` for three steps, each rank on its own text, and sums 25 MiB from all over each rank's next gradient. Links are held to their rate by `tbf` at the sender.
*Full* is what the NICs sent, with headers and probes, over what they could have sent between the call's start and its last rank's return.

[`full-links-trial.patch`](full-links-trial.patch), for `b3ef519f`, has a switch for most options, and logs each acknowledgement. Unless a table says otherwise, a figure is one job's median, on 16 cores of a virtual EPYC (Turin) whose other cores were busy.

## Why links were idle

Two servers of eight ranks, with links of 200 Mbit/s, kept them 84 to 86% full. Most links ended together, and one or two up to 20 ms later. Lone ranks had 97%.

The log showed a cycle of about 50 ms. One end had a window of 210 KB and a queue of 9 ms, while the other had 85 KB and no queue, and then they traded places.
Each end's acknowledgements wait behind its own data, so both directions have one round trip, and the smaller window leaves its link idle. Each end corrected only the queue that it saw. `tbf`'s burst of 128 KB hid much of that idleness, which a real link would not.

**In the patch a window follows the way back at once.** It is in proportion to that delay plus 4 ms, so the throttle in effect finds a rate, which the peer's queue does not change. The delay counts up to 8 ms, and ends when the kernel has the acknowledgement.
Its average is over four samples for each busy flow. That came last, and the figures below have four samples in all, which between two servers is the same.

| 2 x 8 at 200 Mbit/s, `bf16` over 16 binades. The bytes need 180 ms | ms, one job each |
|---|---|
| As it was | 203, 209, 202, 202, 204 |
| **The window follows the way back, but not in slow start** | **188, 189** |
| In slow start too | 192, 192 |
| The same, with 2 ms in place of 4 | 194 |
| No naps; naps half as long | 237 against 215; 222 against 213 |
| Twice the queue target; no pacing of the NIC's window | 218; 207, against 213 and 216 |
| Half or twice the lead; pieces of half the size | 216, 215; 220, against 215 |
| A fixed target of 2 ms; of 4 | 213, 205; 239 |
| The throttle's steps half as large, without the new rule and with it | 238; 235 |
| A target that falls no lower than a sixth of the queue that overflowed, without the new rule and with it | 216; 207 |

**The wrong guess was that the target was too short.** One overflow takes it from 6 ms to 0.4, since a lost train counts as a run of losses, and links with such a target were dry at half of their acknowledgements.
[The floor](full-links-floor.patch), which goes on top of the other, mends that, and in the transport's model it took five hosts on long links from 68% full to 87%. On real links it lost in every job: the target rises again at once, and the queue overflows again.

In that model, two hosts whose frames wait in their own queues went from 73, 87 and 77% full to 81, 92 and 92%, on three kinds of link. Three to eight hosts had 59 to 90% before, and 58 to 93% after.
Most of their loss is slow start's, which reaches over 1 MB on a path that holds 80 KB. With the new rule in slow start it reached 2.7 MB, and `a_cubic_flow_gets_a_third_of_the_link_and_the_job_is_not_starved` failed, so that form was not kept.

**That test passes narrowly either way.** It wants 15% of the link for the job beside CUBIC, and the queue of 1,024 frames gives 16 and 17% with the new rule, and 16 and 21% without. Twelve neighbouring cases gave the old code 4 to 22%, and in one an exchange did not end in 5 s.

### Packing while a queue comes and goes

Partial sums were packed only while the queue stood at that moment, and on proven links went as plain floats otherwise. The patch packs them for as long as a quarter of the bytes meet a queue.
On 2 x 4 at 2 Gbit/s, with the new window too, a server sent 34.1 MB in place of 36.1 to 37.7, and a call took 43.5 ms in place of 45 to 53. The window alone had changed neither. On 2 x 8 at 1 Gbit/s nothing changed.

### Real gradients

| 2 x 8 at 200 Mbit/s, one bucket, one job in each row | Ordered: ms; full | Exact: ms; full | Exact bytes over ordered |
|---|---|---|--:|
| **`b3ef519f`** | **154; 86%** | **176; 84%** | **1.14** |
| `b3ef519f` again, just after the next row | 151; 87% | 172; 86% | 1.13 |
| **The patch** | **142; 92%** | **157; 93%** | **1.13** |
| Only the patch's packing | 153; 87% | 185; 84% | 1.13 |
| The patch, with four samples in all | 141; 92% | 160; 91% | 1.13 |
| The same with the floor | 168; 81% | 181; 83% | 1.12 |
| The patch, while the machine's load rose toward 200 | 265; 50% | 253; 61% | 1.22 |

So the product meets the aim for bytes on this shape, and misses that for the rate. The old code did not run beside the last row, so the load is only its likely cause.
An ordered sum sent 1.02 times the least, with headers and probes. Every sum was within its rounding of the true one. No other shape ran on real gradients.

On `bf16` over 16 binades, `b3ef519f` kept links 92 to 93% full on 4 x 4 at 400 Mbit/s, 89 and 94% on 8 x 2 at 800, and 87% on 2 x 8 with calls of 100 MiB. The new window gave 4 x 4 95%, and 8 x 2 92%.

### Why the patch is not merged

Its last form has passed the real-process tests of the `graywire` and `graywire-net` crates, and has not run the simulator's, the engine's or the transport's. The form before it passed 892 of 894 of those and their neighbours':

- `known_issue_a_slow_server_that_only_one_other_sends_to_is_not_named` named the server, by chance: it is still not named at nine of eleven reading times. The patch has that test try three.
- `a_job_that_never_pauses_is_mostly_in_time_on_slower_links` had 8 late onsets of 36, and allows 4.

| That test's onsets, with the patch's packing and turns | Late, of its own 36 | Of 90, with more seeds | The median, ms |
|---|--:|--:|--:|
| The old window | 7 | 13 | 111 |
| The new, with four samples in all | 8 | 9 | 129 |
| The new, with four for each flow | 4 | 15 | 141 |

About one onset in seven is late with each, so that test passes or fails by chance whenever timing changes. The last form would have passed it by such a chance, and its median may be later. That needs more seeds, and the patch needs the race beside real TCP, before it is merged.

## Where processors are the limit

The shares of a core's samples at `b3ef519f`, in a loop of 25 MiB calls through PyTorch. They leave out the filling of inputs and Python, and include the polling in two barriers.

| % | 4 x 1, one core | 4 x 4 | 8 x 2 |
|---|--:|--:|--:|
| The kernel sends, and carries the packet to the peer's socket | 25 | 11 | 17 |
| The kernel receives, with empty reads | 11 | 11 | 16 |
| Its other calls, mostly polls | 3 | 6 | 6 |
| Copies | 10 | 18 | 12 |
| Sums | 8 | 10 | 9 |
| Tags | 3 | 1 | 2 |
| All other code of the library, with allocation | 27 | 27 | 24 |
| The call; Open MPI's best, ms | 31; 20 | 26; not usable | 47; 45 |

**With one core, the kernel alone takes 14 ms, or 22 us a packet, and copies and sums take 7.** That is Open MPI's whole call. No function of the other 10 ms has over 0.2, so we infer that they are cache misses, after each piece has gone through the core.

| Each within one job, 4 x 1 on one core | ms, against 25.9 |
|---|---|
| **Turns four times as long, as ranks with neighbours have. The patch has it** | **25.0.** On three cores, 13.6 against 13.8 |
| Turns half as long | 36.1 against 34.6 |
| No tags at all, which bounds what a quicker one could gain | 24.9 |
| Ordinary stores for pieces; no splicing; neither | 26.4; 27.7; 27.2 |
| Long turns, and four packets of a socket in each | 25.3 |
| Half the lead, with ordinary stores | 26.3 |
| Pieces of twice the size, in another job | 26.5 |

- On 4 x 4, packing partial sums on fast links sent 12% fewer bytes in the same time: 28.1 ms against 28.3. Ordinary stores and copied packets were no faster there, or on 8 x 2.
- **A train received in its place was not built.** The copy that it would save is 2.4 to 3.1% of the samples, and to find each packet's place takes one more system call.
- For a moment, copied packets seemed to gain a tenth. Other variants in that job had changed the size of pieces, and the calls after them were up to twice as slow, probably from faulting the heap's pages in again.

Three alternating runs on another machine of 32 cores showed nothing: its cores waited 160 to 300 s for the host in each run of 70 s, and no run ended in time.
With one core, `03d26df3` took 48.7, 46.6 and 44.6 ms, the patch 44.8, 43.7 and 50.2, and Open MPI's ring 28.6, 30.7 and 37.2. On 4 x 8 all three took 125 to 376 ms. Neither 4 x 8 nor 8 x 4 was profiled, for want of 32 idle cores.

## What stands in the way

| Gap | The measurement |
|---|---|
| One core a host | The kernel's 22 us for each packet, and the passes over the bytes, already equal Open MPI's call. UDP's packets end at 64 KiB |
| 4 x 8 and 8 x 4 | 32 ranks move about 4.5 GB for one call, through [memory that carries 110 GB/s](memory-traffic.md#the-roofline). That is 40 ms, computed and not measured |
| Short calls on links of gigabits | 2 x 4 at 2 Gbit/s is 78% full, and 2 x 8 at 1 Gbit/s 73%, and the patch raises neither. We infer that the start and the copy out, which overlap no sending, are most of that |
| Slow start | Windows reached 560 KB or more on every link of 200 Mbit/s, whose queue holds 380. An overflow leaves the target near its least for seconds |
