# KN2 (and BU1, KN1): State that cannot be seen spoils a run

**State:** by design, for a step that had not ended. Any other is refused.

**Found by.** A reading of the known issues and the manual, at `7c2265bb`.

**How it showed.** A count in a file or in a library's global ended otherwise than in a plain loop, even with no fault.

**Cause.** The third step ran twice, and a recovery repeats steps.

**Fix.** With no fault no step runs twice. A loader's workers get their generators back, and a value that a script keeps in a library's module is sealed. A recovery still cannot roll back a file or another process: it cannot tell a log, which may repeat, from a count, which may not.

That part cannot be mended from inside a rank. Two scripts may run the same command in each step, and get the same answer until long after the last replay. If the command counts, the replayed steps have spoilt the count; if it logs, they have not. Nothing that the rank can see before then differs, and it can undo neither. To refuse both would refuse every script that writes a log.

An audit hook could see that a replayed step appends to a file which a later step opens for reading. It was tried by itself on six kinds of step. It found a count that Python writes and reads. It missed one that is read by `getsize`, one that `torch.save` writes, and one in another process. And it flagged both sound steps: one copies its log, and one reads back a file that it has just written. Those would lose their runs at the first fault. A library's globals are no better. A comparison of all modules' plain globals flagged a sound step for the cache of `re`, and the expected failure's count lies deeper than it looks. Nothing marks the one value that a script has begun to read.

[Every replayed step is now compared](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended), so the recovery is refused if this changes a step that had ended. If it first changes a later one, the run goes on as from a checkpoint. That is the caller's side of the contract.

**Test.** The `kn2_` tests in `test_train_internals.py`, and `test_bu1_a_count_that_a_step_keeps_in_a_librarys_module_is_sealed`. The two tests over `HIDDEN` in `test_train_replays.py` show the refusal, and the caller's side.

**Cost.** See [the twin](../the-twin.md).
