# X5602: Beyond 256 ranks and without the store, a rank that needs another path may be fenced before it tries one

**State:** partly mended. It remains beyond about a hundred servers, for one that reaches only one other. It is what [X4604](X4604-a-large-recovery-floods-its-cores.md) cost, and that bug was worse.

**How it showed.** Jobs on the engine's test rig lost a rank in mid-call, with and without the pacing of crowded messages. They had deadlines from 0.2 to 2 s, random loss, and mostly no store.

| Beside that | Runs of about 260 ranks | Newly fenced a rank | Runs of 1,024 | Newly fenced a rank |
|---|--:|--:|--:|--:|
| Nothing, or a cut between the first server and one other, or half of them, or between one server and the first half | 80 | 0 | 16 | 0 |
| Two dead links with no verdict, where servers have more than one | 20 | 0 | 4 | 1, with a deadline of 0.2 s |
| One server reaches only one other | 50 | 14 | 4 | 1 |

No outcome was split, and no call outlived its deadline. A fenced rank is told of an exit only then, and not within 500 ms. In the last row, 23 of the 50 fence a rank with no pacing too.

**Cause.** What a member asks the deciders, and the close that they tell it, are crowded. A search for a third server then waits for its turn, and its second round comes 16 ms for each rank later.
The first copy by another rail waits 25 µs for each rank, which with 1,024 is half of the margin of a deadline of 0.2 s.

With no pacing, a search tried only the two servers after its own, and then one more in every two rounds.

**Fix.** Only a few ranks send to all. Once all but four servers have had such a rank's messages, it searches for the rest out of turn, and through four new third servers in each round (`router/crowd.rs`). The checks stay crowded.
Of 15 jobs of 320 ranks in which one server, drawn at random, reached only one other, all were then told of an exit within 500 ms.

*Failed attempts.* A member that had heard from no other server was made to ask one ordinary member too. That gained next to nothing: it does not know of the exit, and so asks only at its alarm.
To give those searches the usual pace in every way sent a deaf server 289,000 frames in a second, as many as before X4604. With no new third servers, 7 of the 15 jobs were told late.

*What is left.* Nine deciders try 36 third servers in a round of up to 200 ms. With 512 servers the right one may take 3 s to find, and a call with less time left is fenced. So is one on a fifth such server. The row for dead links was not worked on.

**Test.** `crates/engine/tests/job/crowds.rs`: `a_server_that_reaches_only_one_other_is_told_in_time_without_the_store`, `and_so_is_one_that_reaches_only_a_server_that_is_far_from_the_deciders`,
and `five_servers_that_reach_only_one_other_are_told_in_time_without_the_store`. No word of a failure is crowded any more, since [all of it goes by relays](../trees.md), and every rank of that test is told within 500 ms. `known_issue_a_server_that_reaches_only_one_of_hundreds_is_fenced_without_the_store` shows what is left.

Runs like those above were repeated after `6ac83d9a`, with no store, half with a deadline of 0.2 s and half with 2 s:

| Runs that fenced a rank, of 8 | 33 servers of 8 | 128 of 8 | 260 of 2 |
|---|--:|--:|--:|
| Two dead links with no verdict | 0 | 0 | 0 |
| One server reaches only one other | 0 | 5 | 7 |

Only that server's ranks were fenced. To find its one path within a margin means trying nearly every third server at once, which is the flood of X4604. No new fix was tried. The default deadline's margin is now 12 s, which leaves a search more time.

**Cost.** A server that answers nobody is sent more frames, though still under the 150,000 in a second that X4604's test allows.
