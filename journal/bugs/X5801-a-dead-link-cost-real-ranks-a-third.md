# X5801: In direct mode a dead link once cost real ranks a third

**State:** not a bug of its own. The third was noise, and what such a link does cost is [R9](R9-short-calls.md)'s.

**Found by.** The independent check of the promises, with real processes.

**How it showed.** In `direct-gray`, with seed 580953: four hosts of two ranks and eight NICs, at 40 Mbit/s. With one link dead, the median step took 235 ms, against 177 before and 178 after, or 1.32 times as long.
A link that lost 0.5% cost 1.06 in the same run. Every sum was right.

**Cause.** The check compares medians of about eight steps, and this job's steps vary twofold with no fault. The trial was run again on three busy cores, with four dead links and each window about twice as long.

| Real ranks | Steps | Median |
|---|--:|--:|
| No fault | 47 | 357 ms |
| One link dead | 46 | 330 ms |

Windows of the check's length were then drawn at random from the steps with no fault. Of those that its rule does not excuse, 14% break the 15%, and 1% reach 1.32. At 12 Mbit/s, where the links are the limit, 11 steps with a dead link took 832 ms at the median, and 14 with none 766.

The simulator has the same shape, but with a rank for each NIC. Over 60 steps a dead link costs it 1.07, 1.16 and 1.18 on three seeds, and single steps up to 1.7: they take over twice their floor with no fault, and vary as the real ones do.
At 10 Gbit/s, where steps hardly vary, a dead link costs 1.19 and a gray one 1.15. So the shape does miss the 15% narrowly, as the other short calls of R9 do, whose attempts failed.

**Fix.** None.

**Test.** `lab/sim/tests/gray_links.rs`: `known_issue_a_call_of_twice_that_size_is_dear_beside_a_dead_link`.

**Cost.** None.
