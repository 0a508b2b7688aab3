# BU9: Another user keeps a keyless job's ranks apart

**State:** mended.

**Found by.** The review of the journal.

**How it showed.** One who took the name of the store's socket and dropped it again had two ranks each found a store. Names that were only held cost 2 s each.

**Cause.** Ranks tried numbered names in order, and each stopped at the first that it could use.

**Fix.** A rank that finds the name taken binds a random one. Whoever has bound any looks for this user's others, and gives way. Of two that bind together, at least one sees the other.

**Test.** `python/tests/test_identity_names.py`, `test_another_user_who_takes_and_drops_a_keyless_stores_name_keeps_no_ranks_apart`.

**Cost.** The first rank reads `/proc/net/unix` twice. That list can skip a line; if it skips the same one both times, the start times out.
