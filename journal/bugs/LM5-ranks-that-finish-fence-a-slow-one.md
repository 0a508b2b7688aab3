# LM5: Ranks that finish leave a slow one fenced

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The links to rank 0's server had queues of 2.5 s during a job's last all-reduce, whose deadline was 60 s. Four ranks of six got OK and exited. Rank 0 and one other got `Fenced`. Queues of 1.5 s never showed it.

**Cause.** By reading: `close` waits at most 1 s for peers to acknowledge (`LINGER`, in `crates/graywire/src/driver`), so what the queue dropped is never sent again. An exit's entry has no count of commits, so the root has lost most deciders and stays in doubt, as in X1406.

**Fix.** None has been tried yet. An orderly exit's entry could carry the count, or `close` could wait while a peer still acknowledges.

**Test.** Expected to fail: `audit/repros/limits/LM5-ranks-that-finish-fence-a-slow-one.py`.
