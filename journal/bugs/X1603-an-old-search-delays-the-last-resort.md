# X1603: A search that is left over from a pause delays the last resort by 200 ms

**State:** mended.

**How it showed.** In direct seed 3001164, two drains left two servers no rail in service. A step with a deadline of 200 ms failed, though both drained links worked.

**Cause.** A path that answers waits as long again as the search has lasted, up to 200 ms, so that better ones may answer too. One rank's search had begun during its peer's pause, 236 ms before the
second drain, and was waiting for its next round to end.

**Fix.** When a verdict takes a search's last trusted path, the search's clock starts again, and the paths that are out of service are checked afresh. The last resort then takes 25 ms, as it does with no earlier search.

**Test.** `crates/multipath/tests/last_resorts.rs`, `an_earlier_outage_does_not_delay_the_last_resort`.

It also held for 280 other mixes of outage, gap, verdict and servers, in which the last resort took at most 29 ms.

**Cost.** One more round of checks.
