# OA11: A replacement that reaches a restored store first is `Superseded`

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** The store was restored from a backup, and a replacement reached it 3 s before the survivors. It got `Superseded`, though no other process held its rank.

**Cause.** It took the first incarnation that the old disk had free, which was its dead predecessor's. Two with one incarnation are both superseded.

**Fix.** A process whose first join ends so, and which finds two announcements of its incarnation in the log, begins its start again within the same timeout (`driver/again.rs`). The store has been refilled by then. To have the store wait for the survivors instead would need a bound on how long they can be away, and it cannot know that its disk is old. A Rust caller of `connect` and `recover` still gets the error; `init` does not.

**Test.** `python/tests/test_store_places.py`, `test_a_replacement_that_comes_first_to_a_restored_store_joins`.

**Cost.** A first join that is truly superseded says so up to 2 s later.
