# K23: At 4,096 ranks and 12 Mbit/s, uplinks left service 2,521 times

**State:** open. It has not been tried again.

**How it showed.** On starved machines no step ended: see [the run](../promises-at-size.md).

**Cause.** The emulated switches were short of processor time. [One cause](../priority.md) was mended, and R12 is akin.

**Fix.** None more.

**Test.** None yet. It needs real switches at a size that the test command cannot carry.

**Cost.** None yet.
