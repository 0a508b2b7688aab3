# OA1, GA1: A drain is confirmed before its machine has it

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A link was drained while its rank hung, with status 0. The next job had no drain.

**Cause.** Any rank's view counted as confirmation, but only the link's own machine keeps an order.

**Fix.** `drain` and `undrain` succeed only if the link's own rank answers. The first fix took any rank of that machine, but with a NIC for each rank the others cannot keep it (GA1). Otherwise they say that this job obeys, and that the order must be given again. SB9 has the rest.

**Test.** `a_drain_is_not_confirmed_while_its_rank_cannot_keep_it`.

**Cost.** Such an order takes 10 s, and its status is not 0.
