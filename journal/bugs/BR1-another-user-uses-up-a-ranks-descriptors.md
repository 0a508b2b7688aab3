# BR1: Another user's idle sockets make `status` kill a rank

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Another user listened on 64 sockets with nameplates' names. `status` and a scrape then took a rank from 120 descriptors to its limit of 1,024.

**Cause.** Each copy of a question got a thread of its own, which held up to 64 connections for 400 ms. The asker repeats a question every 200 ms, to each of the rank's addresses.

**Fix.** One errand of a kind runs at a time, and all who asked meanwhile share the next answer. The same trial now peaks at 197 descriptors.

**Test.** `crates/control/src/runners.rs`, `a_flood_of_one_question_has_one_errand_running_and_each_asker_a_fresh_answer`.

**Cost.** A second asker can wait for two errands.
