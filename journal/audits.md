# Earlier audits

These are about older code. [checks.md](checks.md) has the later checks.

**A partial check of `a54cdb9`,** on one machine, ran five seeds of unruly callers and one seed of 16 of the audit's 37 trials, once each. None of 376,326 sums was wrong, and no outcome was split, buffer spoilt or deadline missed.
All 35 faulty links that were owed the 200 ms were left in time. **One trial failed:** after one fault of ten, calls took 15.9% longer, where P3 allows 15%, on a machine whose load was rising.
That is no full audit; [the journal](unruly-callers.md#the-check-after-the-last-fixes) says what it left out.

**The rest of this page is about the code of `fa5cb70` and earlier.** The join, the multipath layer and both detectors have been rewritten since, and the full audit has not been repeated.
It also missed [a wrong sum](counting-calls.md), which one new trial, [of unruly callers](unruly-callers.md), now covers.

The promises were tested from the outside by five auditors in turn, with a client, an oracle, a clock and a checker
written without sight of the implementation. Its trials have since [moved into the check](one-check.md). This is the fifth audit,
which a sixth auditor repeated in part after the last fix.

**Commit audited: `a3b7ce9`** on one machine, and `f2ef09e`, one fix earlier, across five.

In 1.56 million calls none gave a wrong result, touched a buffer after it had ended, was OK on one rank and Failed on another,
or fenced a rank without cause. The run across machines passed. **All six seeds on one machine failed,** in the trials that are new:
direct mode missed the 200 ms, two calls came late, and six errors named the wrong rank or none. See [what is open](#what-is-open).

**[Repeated at `f72d403`](#repeated-at-f72d403), three seeds of three failed again,** with no wrong result or split outcome in 677,055 calls.
Beside a paused rank, direct mode now kept the 200 ms with four servers, but not with three.

## On one machine

The whole of `audit/run`, seeds 1, 2, 5, 4, 10 and 11: 3,864 faults. Three seeds ran at a time, so the 32 cores had a load of 39 to 106,
and of 85 or more in the new trials. Jobs of 3 to 32 ranks loop over all-reduces of six types with hard inputs, seven other collectives, barriers and a
subgroup, of 0 to 2,097,152 elements. The deadline is 2 s, or 5 s in some trials of links.

- **Emulated fabric:** lossy, dead, corrupting, duplicating and reordering links; killed and paused switches, ranks,
  servers and store; partitions each way; kills in mid-exchange and just after a commit; stragglers; mismatches.
- **Direct mode,** in network namespaces with etcd: signals, nftables rules, short queues, the leader's death, spares, and a storm of faults.
- **The default store** is killed and paused, a job shrinks, messages pass between steps, and a stranger replays and damages datagrams.
- **New:** idle links, watched or timed from the next call; links that flap while a rank is paused; another tenant's bursts in direct mode; and lone ranks whose
  large calls are abandoned or time out beside paused, cut-off or slow peers, and whose buffers are at once spoilt or put out of bounds.

Counts are of judgements, mostly one for each call on each rank. The letters are findings, below.

| Promise | Test | Count | Verdict |
|---|---|--:|---|
| P1: the true sum, rounded once; integers wrap | Every element, against big integers | 638,234 | Held |
| P1: other collectives | Likewise | 385,690 | Held |
| P1: `ordered` bits never vary | The same inputs, before and during faults | 74,717 | Held |
| P2: never OK here and Failed there | Calls paired by the audit's own random numbers | 164,004 | Held |
| P2: OK only once all have called | The audit's clock | 159,101 | Held |
| P2: the same step and cause | Compared across ranks | 4,863 | Held |
| P2: buffers intact after an error | Digests, at the error and after recovery | 51,698 | Held |
| Buffers are the caller's once a call ends | Overwritten or revoked; 2,610 lone ranks' calls after an error | 42,328 | Held |
| P2: by the deadline | With 10 ms to wake, or 100 ms after a pause | 1,125,172 | **Broken in 2:** O |
| P2: commits are in order | Nothing succeeds after a failure until a join | 18,070 | Held |
| P2: fenced only if cut off or paused, or the store was | Against the faults applied | 3,892 | Held |
| Short pauses, and faults of links, switches or the store alone, fail nothing | Each failure needs a cause | 5,071 | **Broken in 1:** O |
| The error names who | A rank that was struck, or was truly late | 4,508 | **Flagged in 11,** in 7 steps: N |
| The server named is that rank's | Against the layout | 11,490 | Held |
| An exit is told within 500 ms | From the signal to each survivor's error | 1,319 | Held: at most 146 ms |
| A mismatch fails all, and is named | Size, type, operation and step | 90 | Held |
| The default store is one process, is restarted, and ends with the job | `/proc` | 60 | Held |
| Survivors keep running, and the job recovers | Lives against kills; progress after each fault | 3,684 | Held |
| Membership changes only when asked | Size after each join | 9,202 | Held |
| A message arrives whole, once and in order | Digests and serial numbers | 59,227 | Held; but see the audit's own faults |
| A send or receive ends by its deadline | As for collectives; 31 failed, with cause | 118,567 | Held |
| P3: left within 200 ms, with switches | 100 Mbit/s; 0.5% each way, busy, idle and relapsing; 5%; dead | 72 | Held: at most 117 ms |
| P3: then within 15% | 4 x 8 NICs, against the steps just before | 60 | Held in 59. **One was 1.17:** F |
| P3: direct mode, under traffic | 3 x 2 NICs; 0.5%, 5% and dead | 72 | Held: at most 183 ms |
| P3: direct mode, idle, by default | 6 dead links; and 12 of 0.5%, which are owed no time | 18 | Held: 93 ms, and 713 |
| P3: the same, from the next call | 0.5%, and then one tiny step | 36 | **Broken in 9:** K |
| P3: the same, with `watch_idle_links` | 0.5% and dead, from the onset | 36 | **Broken in 9:** K |
| P3: a flapping link beside a pause, with switches | Each rank, from the onset or from waking | 54 onsets | Held: at most 151 ms |
| P3: the same in direct mode | Three servers, and four | 108 onsets | **Broken in 13:** L, M |
| P4: one needless reroute an hour | 25 to 30 s of incast, cross traffic, 1e-5 loss or full queues (3.3 million drops); and the trials of P3 | 84 | None under congestion. **Broken in 1** trial: M |
| P5: 32 KB | Each switch's mappings and hard limit in `/proc` | 40,945 | Held, beside up to 55 MB of shared packet buffer |
| A stranger cannot join, or take a link out | Wrong key; 151,548 junk and replayed datagrams | 18 | Held |
| Nothing listens beyond loopback | `ss`, on the emulated fabric | 4,242 | Held |
| `status` names what is wrong; a last link cannot be drained | Under load | 48 | Held |
| An idle rank takes under 1% of a core | `direct-rest`, once, on a quiet machine | 6 | **Broken in 2:** Q |
| Other operations, the 256 MiB, misuse and forks | `audit/edges.py`, once | 77 | Held |
| Under `torchrun`, sums are exact and a straggler fails all on time | `audit/backend.py`, once | 84 | Held |

A reroute is timed on the audit's clock, from when the command that injects the fault returns. *That* a rank has left a link is its own word, from `status()`.

## Across machines

One run, which passed, in direct mode on five virtual machines of five cores, with a deadline of 4 s. For 195 s three jobs of ten ranks,
two on etcd and one on the default store, met six partitions (three one-way), two pauses of a machine and five losses of power: among them rank 0's machine,
two of etcd's three together, and one that was cut off first. Then for 62 s five lone ranks abandoned large calls through two one-way partitions, a pause and a loss of power.

| Promise | Count | Verdict |
|---|--:|---|
| P1: exact sums, other collectives and `ordered` bits | 431,367 | Held |
| P2: never OK here and Failed there | 46,335 | Held |
| P2: the same step and cause | 231 | Held |
| P2: buffers intact after an error, and the caller's afterwards | 6,200 | Held |
| P2: by the deadline | 433,201 | Held: 1,385 calls failed and 449 were fenced |
| P2: commits are in order | 948 | Held |
| P2: fenced only if paused, cut off or abandoning, or the store was out of reach | 449 | Held |
| The error names who | 172 | Held. It is not judged when a machine of the store was struck |
| Membership never changes, and the job recovers | 639 | Held |

## What is open

These are the findings at `a3b7ce9`. [The repeat](#repeated-at-f72d403) says what became of each.
No trial was changed to pass, so `audit/run` can be expected to fail until K and N are mended. L and M have been.
After the six seeds, four of the new trials ran once more by themselves, as seed 12, at a load of 15. That run is not counted above.

- **L. In direct mode a paused rank delays the news of a dead link on another rail.** Running ranks left it after up to 425 ms, in 7 onsets,
  and in 2 of seed 12's 9, so load alone does not explain it. In one of those, five ranks left it only 100 ms after the paused one woke.
  Three more onsets, at a load of 106, took 204 to 425 ms with no pause to explain it. A trial run at `643650d` had found a wait of 2.4 s on the same rail, which `a3b7ce9` mends.
- **M. With three servers, a dead link and a paused rank on one rail confuse direct mode.** A healthy link was left six times in six runs, and never with four servers.
  The guarantees admit that, and say that both ends are left. But in 3 of 15 such onsets the dead link was kept for 645 ms, or for all of its 0.7 s.
- **N. A slow NIC is often not named.** Of 11 steps that failed while a lone rank's link was held to 10 Mbit/s, four errors named nobody. One said that a healthy rank
  "had not made the call", which it had, 0.26 s after the first and 1.6 s before the error. Amid short cuts, another error said the same of a rank that was 0.5 s behind.
  The seventh step's name was plausible: that rank had been paused six times, and the checker does not add short pauses up.
- **K. Idle links in direct mode miss the 200 ms on an overloaded machine:** they took up to 653 ms if watched, and 464 from the next call. All 18 misses were in
  the first three seeds, when the load reached 106. The other three took at most 169 ms, and seed 12 at most 56. The guarantees ask for a machine that keeps up.
- **O. Two calls returned 87 and 89 ms after their deadline,** and about 200 ms after their peers', in `flapping`, seeds 1 and 5. In seed 2 a pause of 0.9 s failed a step,
  just after one that took 0.9 s itself. The load was 106, but the audit's own threads noted no stall that explains any of them.
- **Q. An idle rank in direct mode took 0.87 to 1.02% of a core** on a quiet machine, and 1.4% in a trial run at a load of 100. With `watch_idle_links` it took 10%.
- **F. One onset of 60 cost 1.17:** 118 ms and then 138, in `gray-links`, seed 5. Fault-free steps in that run differed by more than 15%,
  so the checker calls it no evidence either way. The next worst in another seed was 1.12. The fourth audit saw 1.156, on the same seed.

## Repeated at `f72d403`

One fix followed, aimed at L: in a job of up to 16 servers, every rank passes a verdict on by all its routes. The whole of `audit/run` then ran once more, unchanged,
on seeds 1, 2 and 5, side by side at a load of 36 to 79: 1,982 faults and 677,055 calls. Then `direct-flapping` and `direct-flapping-4` ran by themselves
as seed 12, at a load of 14, which is counted apart. **All four runs failed.** The other three seeds, the run across machines and the checks that ran once were not repeated.

| Promise | Count | Verdict |
|---|--:|---|
| P1: exact sums, other collectives and `ordered` bits | 663,191 | Held |
| P2: never OK here and Failed there | 98,883 | Held |
| P2: buffers intact after an error, and the caller's afterwards | 51,016 | Held |
| P2: by the deadline | 677,055 | Held |
| P2: no failure or fencing without cause | 4,832 | Held |
| The error names who | 2,316 | **Flagged in 5,** in 2 steps: N |
| P3: left within 200 ms of the onset, busy or idle | 93 | Held: at most 189 ms |
| P3: direct mode, from the next call | 18 | **Broken in 3:** K |
| P3: then within 15% | 30 | Held: at most 1.09 |
| P3: a flapping link beside a pause, with switches | 27 onsets | Held: at most 139 ms |
| P3: the same in direct mode, with four servers | 27 onsets | Held: at most 147 ms. Seed 12's 9 took at most 106 |
| P3: the same with three | 27 onsets | **Broken in 5,** and in 2 of seed 12's 9: L, M |
| P4: one needless reroute an hour | 42 | None under congestion. **Broken in 1** trial, and in seed 12: M |

Every other check of `audit/run` held, and the checker caught all 90 planted lies.

- **L is mended in part.** In these seeds, five onsets had been late beside a rank paused on another rail. Four are now in time: 245, 390, 409 and 352 ms became 120, 104, 76 and 105.
  The fifth, with three servers, took 223 ms, as it had 224; it begins just after a step has failed. Seeds 10 and 11, which held L's other four, were not repeated.
  **Two onsets that no pause explains took about 420 ms again,** the same two as before, with three servers and a second after the job had rejoined.
  They recurred at a lower load and with no stall noted, so load is unlikely to be the cause.
- **M is open.** With three servers and a rank paused on the dead link's rail, 4 of 9 onsets were late, seed 12's included. In each, **only the healthy link was left at first,** where
  the guarantees say that both ends are. The dead one was kept for 329 ms, for 518, and twice for all of its 0.7 s. A healthy link was left six times in four runs, and never with four servers.
  Before, it was 3 of 15 onsets: too few to say whether the fix made this worse.
- **Since then,** L's two onsets of 420 ms and M have been [traced and mended](cheap-probes.md#three-servers), and both flapping trials in direct mode have passed on seed 1.
- **N is open.** Of 6 steps that failed while a lone rank's link was held to 10 Mbit/s, two named nobody. No error was caught naming a healthy rank.
- **K is open.** From the next call, three onsets took 233, 258 and 352 ms, at a load of 79. No watched link missed.
- **O and F did not recur,** but the load was lower and the fix was aimed at neither. **Q** was not measured again.

## Faults of the audit's own

Both were mended after the runs, and the records concerned were judged again.

- In seeds 1 and 4 a message was called lost, although its send had raised `StepFailed`, just after a long pause. Such a send is now judged only on whether it had cause to fail.
- The checker caught 178 of the 180 lies planted in its records. The other two, in seeds 4 and 5, were to make an exit's news late, but left alone the sends and receives that had brought it.
  They now delay those too, and are caught.

## The first four

The fourth, of `d8cfdf5`, is `docs/audit.md` at `a3b7ce9`, with what became of earlier findings. Six of its nine seeds passed. Its trials all ran again here, with a dead idle link now held to the 200 ms,
and showed only F and the audit's own faults. Wrong names are not ruled out even there: the checker accepts any rank that a grave fault struck at the time.

## Not tested

More than 32 ranks; links faster than 200 Mbit/s on the emulated fabric; the 15% in direct mode; P4 for an hour; P5 on large switches;
gray links, the 500 ms and the emulated fabric across machines; DDP, FSDP2 and `graywire.torch.train`; the Rust API; a shrink by any server but the last; forged frames with a right
checksum, and faked exits; other users of the machine; metrics and traces; the README's benchmarks; Graywire's own campaigns; and `scripts/demo` and `scripts/test` themselves.
