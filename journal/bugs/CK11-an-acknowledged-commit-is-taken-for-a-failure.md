# CK11: A caller that ignores what `acknowledge` says has different steps summed

**State:** by design. It gives a wrong answer, and `7b8df9d9` does the same.

**Found by.** `steps-chaos` in the outside check, with seed 91202, on `f401d804`: 14 results.

**How it showed.** A step was two sums on one subgroup, and the loop skipped the step after any error. One rank's wait timed out just as the first sum committed. It recovered, acknowledged, and skipped the step.
Its peer's second sum failed, so the peer skipped too. The first rank's next call then failed to even the count, and it skipped another step. From there each sum was of two different steps.

**Cause.** Every sum was exact, and each n-th call ran with the other's n-th. `acknowledge` lists the calls that had committed, and the caller did not look. No resync was demanded, because both processes had used only that communicator since the job's last resync.
[The rules](../../docs/internals/calls.md#errors-across-communicators) exempt that.

| A script of two ranks | On `f401d804` | On `7b8df9d9` |
|---|---|---|
| That loop | Wrong after its first such timeout | The same |
| The documented loop, which resyncs | Right through 347 errors | Right through 248 |
| That loop, with `step=` on each call | The calls fail, and none is wrong | The same |
