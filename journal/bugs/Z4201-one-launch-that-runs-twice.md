# Z4201: A launch that loses every process and its store runs anew, and a backup of its first run then bars replacements

**State:** open.

**Found by.** The outside check's `views-two-servers`, with seed 420015, on `961441d0`.

**How it showed.** All four ranks were started again just as the store came back empty. None found `is_replacement` true. Nine seconds later the store was given a backup from before that.
A host then lost power, and its replacements timed out for the remaining 30 s. No result was wrong.

**Cause.** With no process and no entry left, nothing knew of the first run, so the launch began a second. The backup was of the first, and running ranks stay away from another run's disk, as in
[X9403](X9403-a-backup-of-an-earlier-run.md). Its fix keeps launches apart, and these two runs had one launch. The log said so, as `store-impaired`, and named the remedy: an empty disk.

**Fix.** None. [The guarantees](../../docs/guarantees.md) state the limit.

**Test.** None of its own. The check reports both halves as new, since its rules on progress and replacements take no allowance.
