# LK1: gNMI does not name a link whose job has long steps

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited.

**Breaks** D105.

**Trigger.** Steps are 3 s apart, with a few frames between, and hosts send no probes. 5% of the payload has FCS errors. After 36 s and over 500 errors there is no verdict.

**Shown** 3 of 3 with steps between samples. Drifting steps took 10, 32, 36 and over 36 s. With steps of 0.3 s: 0 of 2.

**Cause.** `gnmi/src/gauge.rs:44` wants two lossy samples in a row, and five clean frames break the row.

**Fix.** A run of lossy samples ends only after half as many clean frames as its largest sample had. A fixed number would have been right for only one rate of chatter between the steps.

**Test.** `crates/gnmi/tests/rack/main.rs`: `errors_in_steps_that_are_seconds_apart_are_named_at_the_second_step`. The finder's script now names the port after 6.8 s.

**Cost.** Two bursts with next to no traffic between them now condemn a link, however far apart they are.
