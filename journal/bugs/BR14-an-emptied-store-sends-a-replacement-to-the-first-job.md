# BR14: An emptied store sends a replacement to the program's first job

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A replacement for a program's second job came to an emptied store, and waited out its timeout in the first job's part.

**Cause.** It read the list of parts once, before the survivors had given that back. Nobody gives back the word that had closed the first part.

**Fix.** A start that waits reads the list again each second (`crates/join/src/lookout.rs`), and closes its own part once it has twice seen a later one.

**Test.** `python/tests/test_counted_runs.py`, `test_a_replacement_finds_its_job_though_it_comes_first_to_an_emptied_store`.

**Cost.** A thread for each start, and one read a second while it waits. Of more than 64 ranks, only the heads of the store's tree read.
