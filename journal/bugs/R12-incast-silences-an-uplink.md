# R12: Incast takes a healthy uplink out

**State:** mended.

**How it showed.** With no fault and no drop, a queue of 85 ms that filled within a tick removed an uplink three times in 10 s.

**Cause.** The reports in that queue were all written at one instant. Each arrived as fresh word that nothing was getting through.

**Fix.** Only a report that met no queue counts toward the short silence. Queued ones still count toward the long one, which allows for a full queue.

**Test.** `lab/link/tests/detection/patterns.rs`, `reports_that_wait_in_one_queue_are_no_sign_of_silence`.

**Cost.** None. The far end hears nothing on such a link, and finds that as soon as ever.
