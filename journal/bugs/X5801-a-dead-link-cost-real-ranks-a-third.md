# X5801: In direct mode a dead link once cost real ranks a third

**State:** open. It was seen once, in the last check, and has not been traced.

**How it showed.** In `direct-gray`, with seed 580953: four hosts of two ranks and eight NICs, at 40 Mbit/s. With one link dead, the median step took 235 ms, against 177 before and 178 after, or 1.32 times as long.
A link that lost 0.5% cost 1.06 in the same run. Every sum was right.

**Cause.** Not known. [R9](R9-short-calls.md) is nearest, but has this shape at 1.10 in the simulator. The median is of about eight steps, and healthy ones ranged from about 150 to 290 ms on rank 0, so it may be noise:
the same trial gave 0.66 and 1.01 on `04ee869`. The check's own rule, that the medians before and after agree, did not excuse it.

**Fix.** None was tried, since it was found after the last fixes.

**Test.** None that the suite runs. `audit/check/run --seed 580953 --only direct-gray` repeats the faults, but not the timing.

**Cost.** None.
