# Memory has one owner at a time

## The problem

Thousands of random faults within jobs gave no wrong sum at `c39960d5`, but callers that *ended* something did. Four testers' finds came to two broken rules.

1. **What a vote rests on cannot change or vanish.** In a reduce-scatter a rank votes once it has its own shard, while a neighbour may still have to read its lent input.
   A rank that closed forgot its loans, and freeing the bucket then zeroed it ([DP1](bugs/DP1-a-freed-bucket-is-summed-as-zeros.md)).
2. **When a function that ends calls returns, nothing reads or writes the caller's memory for them.** `abandon`, the joins, `close` and their counterparts under PyTorch each
   had a wait of their own, and each missed something ([ML2](bugs/ML2-a-bucket-refilled-after-abandon-is-summed.md) and the three after it).

## The first rule: two designs

**A guard.** `Backing::has_readers` is the one question that is asked before a block is written, discarded or left attached. It now says yes for good once the heap is retired,
and a `Peers` cannot be dropped without retiring its heap. A healthy call does nothing new.

**A withheld vote** ([the patch](one-owner-withheld-vote.patch)). Each lent piece of a reduce-scatter is counted, and the vote waits until all have come back. Returns must then wake their lender.
In the patch the engine also polls while it waits, which favours its times.

These are the median times in µs of four alternate runs each, of NumPy's `float32` in buckets, with four ranks on four cores. It was the `dev` profile, on a machine whose other cores were busy.

| Shape | Call | Guard | Withheld vote |
|---|---|---|---|
| 1 x 4 | Reduce-scatter, 25 MiB | 6,724; 6,419; 6,114; 9,166 | 9,292; 5,875; 6,446; 9,485 |
| | Reduce-scatter, 1 MiB | 472; 339; 350; 674 | 560; 312; 481; 573 |
| | All-reduce, 25 MiB | 7,931; 7,824; 9,075; 11,213 | 9,524; 8,908; 7,783; 11,440 |
| | All-reduce, 4 KiB | 39; 37; 45; 46 | 38; 45; 37; 53 |
| 2 x 2 | Reduce-scatter, 25 MiB | 23,849; 22,500; 20,647; 15,714 | 16,675; 21,529; 22,257; 22,288 |
| | Reduce-scatter, 1 MiB | 1,305; 1,246; 1,236; 794 | 812; 1,194; 894; 835 |
| | All-reduce, 25 MiB | 22,408; 25,253; 22,117; 27,293 | 22,790; 25,797; 23,012; 18,909 |
| | All-reduce, 4 KiB | 90; 115; 75; 118 | 100; 115; 109; 79 |

**The runs do not tell the two apart:** one design's runs differ by half. The guess that the extra hop would show at 1 MiB was wrong, and on 2 x 2 the withheld vote was if anything quicker there, perhaps because it polls.

So the choice was by what each leaves to go wrong, which is reasoning and was not measured:

- The withheld vote would replace nothing. A forked child needs the copy-on-write view anyway. A failed call needs it too, because a lent piece may be queued for the network, and one that changed after its checksum would look like a link's fault.
- It adds a state to the commit, an allocation for each piece, and a wake-up for each batch of returns in every kind of call.
- With it, a rank that leaves after its own part fails a call that the guard lets succeed.

The guard was kept. The withheld vote has one real merit, which is that a kernel's refusal to detach a bucket could not give a wrong sum. With the guard, that refusal ends the process, which leaves the block as it is.

**Leaking the loans** at a stop was the testers' first proposal. Each loan holds the heap's mapping, and returns wake nobody, so most jobs would end with some out and keep their heaps for good. It was not built.

## The second rule

In Rust a request ends when its `Promise` is dropped, and its buffers hold that. Now one promise can *follow* others, and so ends no sooner than they do.

| What ends calls | Its promise follows |
|---|---|
| A recovery, resync or shrink, however it ends | Every request that has its outcome by then, in any communicator (`Engine::ending`) |
| `abandon`, and so a wait's timeout and an interruption | The same, just after the engine has abandoned |
| A close, an abort or a breakdown | Every request. It is awaited under the engine's lock, so a second closer waits too |

To hold joins back in the engine's `Returns` was proposed. But a bucket is detached only as the driver drops the completion, so the engine cannot know when the memory is free.
A join may now wait for a long copy in a communicator that it does not cover. To tell which it covers would take the views and the shrinks' origins, to save the time of one copy.

PyTorch's strided, listed and CUDA tensors are written by threads of which the engine knows nothing. All of a communicator's streams now know of each other, and `Stream.hand_back` lands the results of those calls that have ended.
Every ending calls it. To end the messages *before* a recovery, as proposed, would have timed out sends that a slower peer was about to receive, and changed their errors.

**An error alone ends only its own call.** A caller that gets `Fenced` from one handle must still wait for the others, or abandon, before it writes their memory.

## The tests

`python/tests/endings.py` draws calls, kinds of memory, a fork, and the moment at which the reading neighbour is paused. One rank then ends its calls, and at once refills or frees their memory.
It has nine endings for arrays and nine for tensors. Nine of its cases failed on `c39960d5`. The first version found nothing under PyTorch there, since few calls had committed when they were ended; so one round in eight now lets them succeed first.

The outside check has the same callers in `audit/check/endings`. On `c39960d5`, with seed 1:

| Trial | Wrong results with OK | Calls still open after their end |
|---|--:|--:|
| `endings-closes` | 40, such as 7 for 15, which is DP1 | 0 |
| `endings-abandons` | 7, such as 1,011 for 15, which is ML2 | 323 |
| `endings-paused` | 0 | 100 |

## What is left

- No GPU was used. CUDA tensors take the same `hand_back`.
- An exception that strikes PyTorch's frames after a plain call has returned fences the rank from native code. That ends the engine's calls, but does not wait for a strided receive that is landing. The `recover` that must follow does.
- A closed job's heap lasts as long as any of its buckets, and nothing in it is given back meanwhile.
- A worker returns loans only in its next turn, so an idle job may keep a freed block for a sweep or two more than 30 s.
