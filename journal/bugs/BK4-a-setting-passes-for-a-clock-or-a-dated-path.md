# BK4: A setting passes for a clock's reading or a dated path

**State:** mended.

**Found by.** [The attempt to make a snapshot resume wrongly](../checks.md#a-second-reading-of-bk1-and-scripts-against-the-judge), on `66cd92aa`.

**How it showed.** A named run was killed, and started again with one other value that only step 0 reads. It took the old snapshot, and ended with the first trial's result. The value was a data path in a record that also had a clock's reading or a dated path; a `float` near 1.8e9, or near the machine's uptime; a `datetime`; the order of a dictionary of numbers; or one of a library's modules.

**Cause.** A path counted as drawn if anything in its holder was. Any `float` near a clock's present reading counted as a time, as did every `datetime`. The label lacked the other two.

**Fix.** A record's field is not drawn if nothing that it was made with is, as already held for a seed. To let a field count as drawn by itself was tried first, and two tests' chosen seeds then passed for drawn ones. A `float` or a `datetime` may differ only if the source takes it from a clock. The label has such orders and modules, in entries that count only if both labels have them.

**Test.** Six cases of `test_j1_whatever_a_step_can_reach_must_be_as_it_was`.

**Cost.** A clock's reading whose source is not read, such as an imported module's global, now makes a snapshot miss until `ignore` names it.
