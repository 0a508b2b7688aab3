# M6: Byte-swapped bfloat16 is summed as if it were native

**State:** mended.

**How it showed.** Two ranks' big-endian `[1.5, 3.25, 100]` summed to `[-1.5, -3.25, -100]`.

**Cause.** `Buffer.of` went by the type's name alone.

**Fix.** It raises `TypeError` unless the byte order is native.

**Test.** `python/tests/test_refusals.py`, `test_bfloat16_with_its_bytes_swapped_is_refused`.

**Cost.** None.
