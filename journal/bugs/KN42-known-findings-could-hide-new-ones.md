# KN42 = BU44: The outside check's known findings could hide new bugs

**State:** mended. An entry can still hide a like finding in its own trials, up to its count.

**Found by.** A reading of `audit/check/known.py`.

**How it showed.** Z1001's entry took up to 100 needless failures, and X1406's up to 20 fences, in any trial. A regression there gave the same exit status.

**Cause.** The two were fitted to failing runs, with `*` for their trials.

**Fix.** X1406's entry has the five trials in which it has been recorded. Z1001's has one, and takes 40. It and Z3302's also need an error that gives the true cause.

**Test.** `known.py` refuses an entry for all trials.

**Cost.** X1406 can show in any trial that strikes two servers at once. In the others it is now reported as new, and must be read.
