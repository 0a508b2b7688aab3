# Z902: A shared search may keep a worse answer, so payload enters a link that is out

**State:** mended.

**How it shows.** Of 3,000 seeds of `campaign --direct`, 51 miss the 200 ms, against 35 before a server's ranks shared their searches. In the 375 seeds where links fail one at a time,
payload entered a link that was out in over twenty, against 6. No sum or outcome was wrong.

**Cause.** A rank's own answer, by a link that is out of service, replaces a third server's better one on the server's board.

**Fix,** which was out for a while. `ffaeabff` keeps the best answer, and brought those twenty to 9. With it two fault tests of `lab/sim/tests/hosts_alone.rs` failed. Seed 4 of
`a_busy_link_that_loses_its_large_frames_is_left` never left its link, and 8 of the 36 onsets on slower links were late, where 4 may be. Both may be chance, since the hosts' detector is
marginal there ([X3](X3-large-frames-and-hosts-alone.md), [A9](A9-hosts-alone-are-late.md)), but that was not shown. So the fix was reverted, and the tests keep their seeds and limits.

Both tests had passed by chance, and [the detector is now mended](../payload-as-evidence.md). The fix is back, and they pass with it. The campaign was not run again on those seeds.

**Test.** `an_answer_by_a_link_that_is_out_displaces_no_third_servers`, in `crates/multipath/src/router/search/turns/tests.rs`. It fails if a later answer always takes the board (BU34).
