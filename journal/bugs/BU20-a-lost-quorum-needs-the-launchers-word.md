# BU20: After a loss of power, one host's ranks are not replaced without the launcher's word

**State:** impossible.

**Found by.** The review of the journal.

**How it showed.** A job of one host, or of two that loses the first, takes no replacement without `GRAYWIRE_PREDECESSORS_STOPPED`.

**Cause.** Those ranks are a quorum, and may go on alone.

**Fix.** None exists. Take two histories: the host loses power, or it is cut off and its ranks go on stepping, as they are promised to without the store. The replacements see silence in both.
To let them in commits a step twice in the second, which [was seen](../one-step-once.md). A new boot id at the old address proves nothing either, since a machine can be replaced under its address and name while the old one runs. Only a launcher can know.

**Test.** `python/tests/test_second_jobs.py`, `test_one_host_that_is_cut_off_is_replaced_only_on_the_word_of_the_launcher`.

**Cost.** One setting, for such replacements.
