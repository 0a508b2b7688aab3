# X9702: One start without the launch, on an empty store, bars every replacement

**State:** mended. It came with [X9401](X9401-a-name-or-a-launch-goes-unheeded.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A master lost its disk, and rank 0 was started by hand with no launch, before the survivors had refilled the store. They then stayed away from it, and the right replacement was refused.

**Cause.** That process claimed that the launch was `none`, which the survivors took for another run's charter.

**Fix.** A process with no launch claims none. Each rank's claim and the list of ranks name the launch, and it is compared there.

**Test.** `python/tests/test_attempts.py`, `test_a_start_with_no_launch_does_not_take_an_empty_store_from_the_job`.

**Cost.** Claims and the list of ranks have one more field. If only one of two jobs has a launch, and they meet as they gather, both are refused. A start with a wrong launch can still take an empty store, as before.
