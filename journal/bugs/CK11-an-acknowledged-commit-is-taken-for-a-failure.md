# CK11, HR3: A caller that ignores what `acknowledge` says has different steps summed

**State:** mended.

**Found by.** `steps-chaos` in the outside check, with seed 91202, on `f401d804`: 14 results.

**How it showed.** A step was two sums on one subgroup, and the loop skipped the step after any error. One rank's wait timed out just as the first sum committed. It recovered, acknowledged, and skipped the step.
Its peer's second sum failed, so the peer skipped too. The first rank's next call then failed to even the count, and it skipped another step. From there each sum was of two different steps.

**Cause.** Every sum was exact, and each n-th call ran with the other's n-th. `acknowledge` lists the calls that had committed, and the caller did not look. No resync was demanded, because both processes had used only that communicator since the job's last resync.
The rules exempted that, and this was first recorded as by design. A tester then showed it on `c39960d5` with a plain cut, in 3 jobs of 3.

| A script of two ranks | On `f401d804` | On `7b8df9d9` |
|---|---|---|
| That loop | Wrong after its first such timeout | The same |
| The documented loop, which resyncs | Right through 347 errors | Right through 248 |
| That loop, with `step=` on each call | The calls fail, and none is wrong | The same |

**Fix.** The library knows that a call which raised had committed. `acknowledge` then leaves every communicator of the process in need of a step, unless `retry_in_place` is set.

**Test.** `crates/engine/tests/job/fencing.rs`, `after_a_fenced_call_that_committed_no_call_runs_until_all_give_a_step`. The tester's loop never resynced, so it now gets `ResyncNeeded` for ever. With a resync added for that error alone, it mixed steps after 6 cuts on `c39960d5`, and none in 40 cuts after the fix.

**Cost.** A program that went on by `recover` and `acknowledge` alone must resync, or set `retry_in_place`.
