# OA1: A drain is confirmed before its machine has it

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A link was drained while its rank hung, with status 0. The next job had no drain.

**Cause.** Any rank's view counted as confirmation, but only the link's own machine keeps an order.

**Fix.** `drain` and `undrain` succeed only if a rank of that machine answers. Otherwise they say that this job obeys, and that the order must be given again. A file that cannot be written is still only logged.

**Test.** `a_drain_is_not_confirmed_while_no_rank_of_its_machine_can_keep_it`.

**Cost.** Such an order takes 10 s, and its status is not 0.
