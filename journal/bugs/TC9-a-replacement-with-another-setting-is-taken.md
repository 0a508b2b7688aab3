# TC9: A replacement with another setting is taken

**State:** partly mended.

**Found by.** The testing of the mended `train`.

**How it showed.** The ranks ended with different weights. The setting was a word for a helper, a value from a call that also gives the local rank, or an entry with a computed key.

**Cause.** [The analysis](../reading-the-script.md) goes by names.

**Fix.** The first is noticed.

**Test.** The script TC9 in `audit/repros/leads` is expected to fail.

**Cost.** None.
