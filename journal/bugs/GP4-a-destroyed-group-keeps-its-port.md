# GP4: A destroyed side group keeps the port of its store

**State:** mended.

**Found by.** A script after sglang#9979.

**How it showed.** A trainer destroyed its side group and dropped it. The next group at that port got `Address already in use`, where Gloo's had freed it.

**Cause.** The backend keeps a closed group in its list until it next looks there. The group held its meeting, and that held the store.

**Fix.** A group lets go of its meeting as it closes.

**Test.** `python/tests/test_group_ownership.py`, `test_a_destroyed_side_group_frees_its_stores_port`.

**Cost.** None.
