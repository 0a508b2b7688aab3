# OG4: With real ranks, many links are left when all lose alike

**State:** open.

**Found by.** The testing of the fix of [OF3](OF3-a-backoff-never-ends.md). The last release has it too.

**How it shows.** All eight ports of four servers lose 8%, after a jam or from before the job's start. Up to six links are condemned, and both of a server. With 0.5, 2 and 4% from the start, two to six were. The machine's load was about 50.
No sum was wrong, and the job went on. After a jam it showed in five runs of five, and in none before OF3's fix, when the backoff never ended.

**Cause.** Not traced. It is probably [X3503](X3503-loss-that-rises-everywhere.md), which is rare only in the simulator.

**Fix.** None was tried.

**Test.** `audit/repros/OG4-links-that-lose-alike-are-left-after-a-jam.py`, and X3503's `known_issue_now_and_then_one_of_them_is_left`. The suite has none with real ranks. The verdicts follow from random loss and the machine's load over about 20 s, so a strict expected failure could pass by chance.
