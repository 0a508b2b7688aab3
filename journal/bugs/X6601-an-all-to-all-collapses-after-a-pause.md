# X6601: An all-to-all among ranks that read slowly collapses after a server was paused

**State:** mended.

**Found by.** A developer, who tried the case that [X4604](X4604-a-large-recovery-floods-its-cores.md) had left.

**How it showed.** Real ranks on three busy cores, eight a server, exchanged one number each. One server was paused for 3 s. With 128 ranks the call then took 8.7 s more, where it takes 1 s. With 256 it had not ended after 40 s, where it takes 4.
In jobs of engines, 32 ranks that take 400 µs to read a frame had not ended 1.5 s after a pause of 1 s, and 64 that take 200 µs collapsed with no pause. One paused rank does no harm, since its neighbours acknowledge for it. No result was wrong, and the deadline was not reached.
Ranks with a core each read a hundred times as quickly, but thousands of them send a hundred times as much, and that was not tried.

**Cause.** Every rank has a message for each rank of the silent server, and so begins a search for each. Many of its checks go through a third server, which takes each for a message of its own: it copies it to its other rails, and searches for it.
Once the server is back it is sent several times what it can read, so it still seems silent. With no searches, the 32 ranks ended 0.3 s after the pause. With no checks through third servers, 0.5 s after it.

**What was tried.** The first four left the 32 ranks as they were.

- Rounds that go on growing with the search's age.
- Checks that are repeated at a crowd's pace.
- Patience that doubles each time that a path which has answered keeps a message waiting.
- No copies of payload by the paths that have answered.
- A third server gives up a check that is stuck, if its own messages to that peer are too. The 32 ranks then ended 0.5 s after a pause of 1 s, and the 64 in 1.4 s. But a pause of 0.3 s still failed the test, the 256 real ranks were still stuck,
  and hosts were late on one seed of `a_busy_link_that_loses_its_large_frames_is_left`. It was not kept.

The sixth had one search for each server, which all its ranks shared unless they had endpoints of their own on a shared NIC. It mended the model: the test's 32 ranks ended 0.2 s after the pause, the 64 ended in 0.9 s with none,
and 128 ended 0.1 to 0.4 s after one of 1 s. But the 256 real ranks were still stuck after 40 s, and 128 took 10.5 s. Ranks that share NICs, as is usual, gained nothing: 32 on two NICs a server had not ended in 1.4 s, with no pause.
It also moved the timing of `a_job_that_never_pauses_is_mostly_in_time_on_slower_links`, of which one onset was then late. It was not kept.

So the searches are not the only cause. With that attempt, the 256 real ranks took 4.1 s with no pause. After one they took over 25 s with no checks through third servers, 9.5 s with no searches at all, and 1.4 s with no copies by other rails either.
Those are single runs, on a busy machine.

**Fix.** Probes, copies and searches all [back off](../backing-off.md), and a server's ranks take turns at one search. It was measured in jobs of engines, and the real ranks were not run again.
The test's 32 ranks now end 0.15 s after a pause of 0.3 s and 0.25 s after one of 1 s, and the 64 end 0.2 s after one of 1 s.

**Test.** `crates/engine/tests/job/crowds.rs`, `an_all_to_all_ends_soon_after_a_server_was_paused`.

**Cost.** That of backing off.
