# BR3: An exit beside the exporter hides the job

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The only rank on the exporter's machine was killed, and the others waited for its replacement. The job's series vanished, so `RankNotReplaced` never paged.

**Cause.** The exporter finds a job by its local ranks, and forgets one that it cannot find again, as in [BR2](BR2-a-lost-master-blinds-an-exporter-that-has-its-store.md).

**Fix.** None has been tried yet. The same change would serve for both.

**Test.** Expected to fail: `audit/repros/operations/BR3-an-exit-beside-the-exporter-hides-the-job.py`.
