# DM1: On a crowded machine the demo calls its times no evidence, and still fails

**State:** open.

**Found by.** [A first reader's trial](../documents.md), at a load of over 100 on 32 cores.

**How it shows.** `scripts/demo` said that its times were no evidence, then printed `P3 BROKEN` and exited with 1. Its simulated run held, and no sum was wrong.

**Cause.** Not traced.

**Test.** None.
