# Z3304: The check's stubborn caller can retry for longer than the check waits

**State:** mended. It was a fault of the check.

**Found by.** `steps-chaos`, with seed 330217.

**How it showed.** A rank was killed, and the job had no good call in the next 25 s.

**Cause.** All three survivors were in calls of subgroups, and retried those. A replacement can join only through the whole job, so each try timed out. The caller resyncs the job only after twelve such errors.
The record shows that it did so after the check had given up, and that the job then went on.

**Fix.** The caller also resyncs once it has had no good step and no resync for 12 s. Shorter runs of retries are as they were, and the check still waits 25 s.

**Test.** `audit/check/run --only steps-chaos` shows it if a kill finds no survivor in a call of the whole job.

The limit of 12 s [has since been removed](BU49-the-stubborn-caller-was-cut-short.md).
