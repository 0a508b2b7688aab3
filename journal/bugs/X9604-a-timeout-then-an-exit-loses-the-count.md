# X9604: A call that timed out on a process which exits at once succeeds with its replacement

**State:** mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).

**Found by.** An independent tester of the fixes of counts, with real processes.

**How it showed.** A rank that was alone on its server timed out on stragglers, and called `os._exit` at once. That call was then OK with its replacement, in 22 rounds of 23.

**Cause.** A request that ends in its margin was handed over before the turn's frames were sent, and every timeout ends there. So the keepers' notices had not left.

**Fix.** The frames go first if a request has failed, while each that is in its margin has a quarter of that left after the expected waits for a core. Later than that, the deadline comes first.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `there_is_time_to_tell_of_a_failure_until_the_last_quarter_of_the_margin`, tests the rule. The driver's use of it has no test, since a busy machine rightly changes the order.

**Cost.** Such an error reaches its caller one small batch of frames later.
