# RB18: `shrink_group` discards a confirmed message

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** With no fault, a message was unread at a shrink. The next receive gave batch 6 as 5. `7c2265bb` raised `ResyncNeeded`.

**Cause.** LD18's fix had the shrink resync by the count of calls, and a resync discards messages.

**Fix.** It does so only for a group that has had no message. Messages that go past PyTorch, through `communicator()`, are not seen.

**Test.** `python/tests/test_side_groups.py`, `test_a_shrink_discards_no_message_unasked`.

**Cost.** Such a group needs `recover(step)` after a shrink, as it did in `7c2265bb`.
