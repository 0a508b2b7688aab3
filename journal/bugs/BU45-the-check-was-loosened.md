# BU45 = KN41: The outside check was looser than the audit that it replaced

**State:** mended.

**Found by.** A reading of the journal against the tree.

**How it showed.** A call had 50 ms to wake, and a stall of 0.1 s excused a needless failure. `heirs-default` and `long-congestion` were gone, though the documents cited the first.

**Cause.** [Two checks became one](../one-check.md), on the looser one's judge. The stricter limits were used once, and never committed.

**Fix.** A call has 10 ms, and an unruly caller's none. A failure is unsure only after stalls of a quarter of the deadline, and at least 0.1 s. Both trials are back.
`heirs-default` kills the store only while the first host is in the job, since nothing else can restart it.

**Test.** `audit/check/run`. [Its first run](../checks.md) with these limits had calls that were 15 to 37 ms late, which the old limit passed.

**Cost.** Five more minutes of trials.
