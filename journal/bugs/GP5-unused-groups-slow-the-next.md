# GP5: Groups that have not been used slow the making of the next

**State:** mended.

**Found by.** A script after pytorch#71134, in which three ranks on three hosts make all their groups before they use any.

**How it showed.** Each hundred groups cost the calling thread more than the last. These are seconds of its processor time, from one run each on a busy machine.

| Hundred | 1st | 2nd | 3rd | 4th | 5th | 15th |
|---|--:|--:|--:|--:|--:|--:|
| `7b8df9d9` | 0.30 | 0.48 | 1.02 | 1.69 | 4.78 | Not run |
| Mended | 0.27 | 0.28 | 0.22 | 0.18 | 0.17 | 0.38 |

An earlier run had Gloo at 0.2 s for each of five hundreds. A run of 1,500 groups on Gloo had not ended after 300 s, on four busy cores.

**Cause.** While `new_group` waits, it keeps the unused groups whole, since a replacement may be waiting in one of them. So each call asked the engine to join every one, and again every 50 ms.

**Fix.** It looks at them only once it has waited 50 ms, and joins only those that are not whole. That question no longer takes a snapshot of every group. The two changes were not measured apart.

**Test.** `python/tests/test_many_groups.py`.

**Cost.** A replacement that waits in an unused group is met 50 ms later. Each call still passes over the list of groups in Python, which is probably the slow rise that is left.
