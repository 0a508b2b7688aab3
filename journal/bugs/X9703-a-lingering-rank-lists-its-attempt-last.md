# X9703: After the store has lost its disk, a lingering rank makes its dead attempt the latest

**State:** mended. It was a hole in the fix of [X8401](X8401-a-replacement-takes-no-attempt-for-the-latest.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A new attempt began on an empty store, and then a cut healed behind which a rank of an older one lingered. A replacement that asked for `latest` joined that rank, and summed its input.

**Cause.** The new attempt's entry was numbered 0, and the one that was given back had a higher number.

**Fix.** An entry's number is the time in seconds, unless the last entry's is as high.

**Test.** `python/tests/test_attempts.py`, `test_a_lingering_rank_does_not_make_its_attempt_the_latest_in_a_new_store`.

**Cost.** Across the loss of a disk, the order rests on the machines' clocks, which must differ by less than the time between the two starts. An attempt may be listed more than once.
