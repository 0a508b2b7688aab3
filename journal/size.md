# The product's size

## The problem

After [the cut into layers](multipath.md), the product was to have fewer lines than at `fa5cb70`, half its fixed constants, and much less code for naming a culprit. **All three are missed.**

Lines are those of `crates/*/src`, with comments and unit tests. Constants are every named one outside tests, including those of formats, so there are more than the 250 that
were first sorted out by hand as tuning. Timers are the constants that are durations. *Now* is when this file was added.

| Crate | Lines then | Now | Constants then | Now | Timers then | Now | What the increase buys |
|---|--:|--:|--:|--:|--:|--:|---|
| `engine`, with `multipath`, `nic` and `topology` | 7,265 | 10,968 | 58 | 81 | 14 | 15 | Ranks with several NICs, forwarding by a third server, the scheduler, the count of calls, and bounded turns |
| `graywire` | 7,259 | 10,768 | 75 | 119 | 18 | 22 | Connections for the NCCL plugin (1,470), `doctor` (760), a socket on each NIC, and errors that say what is wrong |
| `transport` | 2,494 | 3,173 | 42 | 34 | 7 | 6 | Congestion control, and finding a path's MTU |
| `detect` | 1,891 | 2,532 | 45 | 51 | 7 | 7 | Measured rates of loss, and late links |
| `plan` | 2,368 | 2,743 | 26 | 39 | 0 | 0 | Plans for few NICs, and arithmetic that no rounding mode changes |
| `sum` | 1,970 | 2,258 | 45 | 48 | 0 | 0 | Narrower partial sums |
| `probe`, once `scout` | 2,679 | 2,589 | 56 | 71 | 21 | 28 |  |
| `switch`, `store`, `wire`, `python` | 4,599 | 4,959 | 59 | 60 | 16 | 16 | TLS and a login for etcd, and small things |
| **Together** | 30,525 | 39,990 | 406 | 503 | 83 | 94 |  |
| `agent` |  | 2,811 |  | 70 |  | 6 | The detector on real Linux links |
| `nccl` |  | 629 |  | 15 |  | 0 | NCCL's network plugin |

## First attempt: layers, and crates in place of our own code

The cut gave failover its own crate, replaced the hand-written gRPC, and removed the constructor that ran the user's program again, the allocator switch and [most prefetching](no-hooks.md).
Diagnosis lost every rule that it could, and [went from 841 lines to 785](naming.md#off-the-path-to-the-close). But each new ability in the table cost more than all of that saved.

## Second attempt: find what can go, by switching it off

There is next to no dead code or repeated text. Every public item that the product itself does not use is either the library's interface or used by the laboratory. Of the 22 places where four or more
lines stand twice, those that we read are lists of parameters. So lines can go only with a mechanism. We switched off the engine's, one at a time, and ran the campaign.

| Switched off | Lines, roughly | Seeds with a wrong name, of 0 to 4,999 | Why it stays |
|---|--:|--:|---|
| Nothing | | 0 | |
| All of the self-test but a rank's own clock | 200 | 7 | |
| Only its pings of other servers | 70 | 4 | |
| The cross-check of a silence | 80 | 3 | |
| Pings within a server, lossy links, stalls told in answers, or asking whoever owes an acknowledgement | 90 in all | 0 each | Without all four, seeds 100,000 to 124,999 had 4 wrong names, and with them 1 |
| The vote poll | 130 | 0, and no more calls fenced | It keeps a promise to a rank that is slow to reach the store, which the engine's tests try |
| Deferred sends | 110 | Not run | `link-bound.toml` was only 0.3% slower without faults. It also orders results for a degraded server, which we did not measure |

So diagnosis could lose two fifths of its lines, and name the wrong rank in about one job of 500 in place of one of 25,000 (an estimate, from the rows above). Callers drop a server on that name, so we kept it. It has about 790 lines.
Everything in the table comes to 600 lines, a sixteenth of the excess. To reach the target the product would have to lose abilities.

What did go: the cause that was carried from one close to the next, the queue of labels to reset, and one of two writes for an epoch that nobody joined. Their [replacements](naming.md#whose-lateness-it-is) are about as long.
Among the designs that lost, the ring, go-back-N and `GRAYWIRE_DETOUR`'s values are choices that scenarios and users name, and the rest show the failures that Graywire exists to avoid.

**Constants.** `graywire` had a name for each wait, and many meant the same. `graywire/src/tuning.rs` now has 10 constants in place of 24. Most of the engine's waits are fractions of the call's
deadline (`group/timing.rs`). The transport and the detector each have a file or a struct for theirs. We did not gather all in one place: the switch's crates are `no_std` and lie below the others, and a
constant that has one user is best understood beside it. Nor did we turn names into bare multiples of one base, which would lower the count and leave as many choices. The most timers are now in `probe`.

## The two hooks

Both stay. `Buffers::input_at` could go if a scale model's inputs were shifted views of one array, which would take no more memory. But the judge makes sure that no input is another one shifted, so that a piece in the wrong place
cannot give the right sum, and the model also charges processor time for those reads. To drop `Scale`, each of about a dozen limits would have to be passed in, which is the same hook under a dozen names.
