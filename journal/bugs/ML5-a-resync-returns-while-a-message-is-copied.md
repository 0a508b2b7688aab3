# ML5: A resync returns while the engine is still copying a message

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The rest of a message of 128 MiB was written over restored values after 20 of 20 resyncs, and the retry summed them.

**Cause.** A join was held back only for inputs that were being restored, and not for results or messages that were being copied out.

**Fix.** The promise of every recovery, resync and shrink follows those of all requests that have their outcomes. See [the design](../one-owner.md).

**Test.** `a_resync_or_an_abandon_returns_only_once_a_message_is_in_its_buffer` in `crates/graywire/tests/stopping.rs`, and `python/tests/test_endings.py`.

**Cost.** A join may end later than its timeout, by the rest of such a copy.
