# One record of errors

## The problem

The rule of [whole steps](whole-steps.md) is that after an error no call succeeds until all have given a step. It was kept in four places: the engine marked its communicators when a request ended, the driver
had a flag for a second `init`, Python had a table for PyTorch's default group, and `_recovery.py` hid errors of its own. Seventeen reports showed errors that were heard and not counted, counted and forgotten, counted by one engine
of several, or counted though nobody had heard them. No campaign had seen any, since all of them set `retry_in_place`.

## The choice

`crates/graywire/src/driver/record.rs` is written when an error is handed to a caller, and posts that to each engine that it concerns. The post goes by the queue that requests go by, so it needs no lock on an engine, and comes before the caller's next call.
Bindings have `peek` for an outcome that they will not pass on. A healthy call pays a few atomic operations and readings of the clock, which were not timed.

| Question | Options | Chosen, and why |
|---|---|---|
| When does an error count? | At its end; at the handover; at both | At the handover. Both would keep the needless failures. `abandon` counts too if it ends anything, since its caller need never wait |
| What of a thread that waits while another resyncs? | Count its error; do not | Do not. The caller has ended that call itself, and the mark would race with the resync |
| Which jobs share errors? | All of a process; those that a binding links; those that one thread has used | At first the last, since test programs run unrelated jobs and ranks as threads. That [mixed steps](bugs/VA3-a-later-job-mixes-steps.md), so now the first, but for processes that hold several ranks of a job, and lone ranks |
| What answers an error, for a second `init`? | Only a resync; also a later collective in that communicator | Both. A program of one communicator never resyncs |

To count an error only when it is heard was not enough. A caller can act on one that it has not heard: by sending the stream's next message, by a flush, or by `abandon`. So the engine keeps those errors (`engine/unheard.rs`), and each of the three looks there.

## Old handles

The first version had any error from before a resync call for another. That is safe, but each resync fails the calls that are open, so a loop that starts a call and then waits for the last would never go on.
Such a loop of one communicator had been right, if all its ranks did alike. So there the old errors that a caller has heard go into the digest of its collectives, which match only if all have heard the same.
With messages that proves nothing, since ranks that all repeat a send are all wrong. Those loops must drop their handles, and are told so after 16 resyncs.

A caller that has such an error unheard also has its first messages held for 100 ms, so that no peer runs ahead on one. That was first rejected, since it is a timer, and does nothing for a step that receives before it waits.
But without it V9's program, which sends and then waits, had not ended after 60 s. With it that took 3 s, in three runs of three. Nothing but progress rests on it.

## The tests of whole programs

| Test | What it draws | Run so far |
|---|---|---|
| `crates/engine/tests/job/program_fuzz.rs` | Sums, late waits and rings in four kinds of communicator; careless recoveries; kills, pauses, cuts and stragglers | 1,000 seeds. One mixed steps, by [its caller's mistake](bugs/KN8-a-resync-believes-its-callers.md) |
| `python/tests/test_whole_programs.py` | The same steps in real processes, by NumPy, by PyTorch and beside Gloo; abandons, timeouts, kills, a second `init`, and for NumPy a shrink | 80 seeds of each of the three |

Neither draws programs through Rust's own `Communicator`, but Python's calls go through it.

## Two views with one number

A new start numbers its view by an epoch and a count of lost members, so two tries could come to one number, or a later to a lower. Such a view takes effect only by the log, where the first to be written wins.
So it would take a store that loses the first, the end of every process that had read it, and its return from a backup. That was reasoned, and not run.
A process now ignores steps that bear another view under its own number, and every job of the engine's tests asserts that there is none. 300 seeds of `rivals.rs` found none. Two tests whose exits lie about their votes do have two, and are exempt.
