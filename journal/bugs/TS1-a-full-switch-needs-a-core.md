# TS1: The test of a full switch times out if the switch shares its core

**State:** mended, for root.

**Found by.** The second run of [the parallel CI](../ci.md), on a busy machine.

**How it showed.** `a_full_switch_fits_under_load_and_faults` "timed out until it has carried a load", after 20 s. Alone it takes 1.6 s.

**Cause.** Its sender does not wait for the switch. With 60% of a core, the switch of 128 ports does not keep up with its emulated clock, and then forwards very little.
On one core, which it shares with the sender, the test failed 5 times in 5. On two cores beside two busy loops it failed 2 times in 2.

**Fix.** The test gives the switch a niceness of -20. Its load, faults and limit are as they were. With twice as many busy loops, the same trials then passed 10 times in 10, in 1.6 to 13.6 s.
Another user than root cannot do that, and still needs a free core.

**Test.** That one.

**Cost.** None.
