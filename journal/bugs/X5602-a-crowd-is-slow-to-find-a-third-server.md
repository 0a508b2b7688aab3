# X5602: Beyond 256 ranks and without the store, a rank that needs another path may be fenced before it tries one

**State:** open. It is what [X4604](X4604-a-large-recovery-floods-its-cores.md) cost, and that bug was worse.

**How it showed.** Jobs on the engine's test rig lost a rank in mid-call, with and without the pacing of crowded messages. They had deadlines from 0.2 to 2 s, random loss, and mostly no store.

| Beside that | Runs of about 260 ranks | Newly fenced a rank | Runs of 1,024 | Newly fenced a rank |
|---|--:|--:|--:|--:|
| Nothing, or a cut between the first server and one other, or half of them, or between one server and the first half | 80 | 0 | 16 | 0 |
| Two dead links with no verdict, where servers have more than one | 20 | 0 | 4 | 1, with a deadline of 0.2 s |
| One server reaches only one other | 50 | 14 | 4 | 1 |

No outcome was split, and no call outlived its deadline. A fenced rank is told of an exit only then, and not within 500 ms. In the last row, 23 of the 50 fence a rank with no pacing too.

**Cause.** What a member asks the deciders, and the close that they tell it, are crowded. A search for a third server then waits for its turn, and its second round comes 16 ms for each rank later.
The first copy by another rail waits 25 µs for each rank, which with 1,024 is half of the margin of a deadline of 0.2 s.

**Fix.** None. A member that had heard from no other server was made to ask one ordinary member too, at the usual pace and another each time. Of 30 runs like the last row's, 21 fenced a rank, where 22 did, and 14 with no pacing.
Why it gained so little was not traced. It would also give every rank of an overloaded job a search at the usual pace, which is how the collapse began.

**Test.** `crates/engine/tests/job/crowds.rs`, `known_issue_a_server_that_reaches_only_one_other_is_fenced_without_the_store`, which passes with no pacing.

**Cost.** None.
