# LK1: gNMI does not name a link whose job has long steps

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** D105.

**Trigger.** Steps are 3 s apart, with a few frames between, and hosts send no probes. 5% of the payload has FCS errors. After 36 s and over 500 errors there is no verdict.

**Shown** 3 of 3 with steps between samples. Drifting steps took 10, 32, 36 and over 36 s. With steps of 0.3 s: 0 of 2.

**Cause.** `gnmi/src/gauge.rs:44` wants two lossy samples in a row, and five clean frames break the row.

**Fix.** Let only a sample with enough frames break it.

**Test.** `audit/repros/links/LK1-gnmi-never-names-a-link-of-a-job-with-long-steps.py`.
