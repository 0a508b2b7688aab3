# BR2: A lost master blinds an exporter that has `--store`

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The master's machine lost its power, and the job stood still. An exporter outside the job dropped every series, so neither `RankHoldsJobUp` nor `StoreDown` fired. Only `JobNotSeen` is left, after 10 minutes.

**Cause.** `tools/console/src/metrics.rs` shows a failed search as no job, and the exporter remembers only jobs that it has found again.

**Fix.** None has been tried yet. It could go on asking a remembered job's ranks until none answers.

**Test.** Expected to fail: `audit/repros/operations/BR2-a-lost-master-blinds-an-exporter-that-has-its-store.py`.
