# TC11: A stream with no `state_dict` that changes declared state is refused

**State:** open.

**Found by.** The testing of the mended `train`.

**How it showed.** It drew from a declared generator, or counted in a declared record.

**Cause.** A load reads the stream again after those have been loaded.

**Fix.** None yet.

**Test.** The script TC11 in `audit/repros/leads` is expected to fail.

**Cost.** None.
