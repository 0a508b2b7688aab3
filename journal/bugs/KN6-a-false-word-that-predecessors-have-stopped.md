# KN6: A step commits twice after a false `GRAYWIRE_PREDECESSORS_STOPPED`

**State:** impossible.

**Found by.** The review of known limits.

**How it showed.** A host was cut off and went on. Its replacements were told that it had stopped, and committed the same step.

**Cause.** That word is believed.

**Fix.** None exists. A host that is cut off and one that has lost power look alike from outside, and the variable exists to say which it is. Without it the replacements wait, which is the default. [A lease was tried](KN5-a-second-set-of-processes.md). It has the cut host stop, but it also stops healthy jobs whose store is down, which that host cannot tell from its own case.

**Test.** `python/tests/test_second_jobs.py`, `test_one_host_that_is_cut_off_is_replaced_only_on_the_word_of_the_launcher`, shows both the default and the false word.

**Cost.** `docs/guarantees.md` has the limit.
