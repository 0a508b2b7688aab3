# Z4100: The fuzzer's insider forges no segment that is accepted

**State:** open.

**Found by.** Having its forger sign real frames, and comparing the tags.

**Cause.** A stream's name ends in its receiver's salt, and the forger leaves that out. So every altered segment and acknowledgement dies at its tag.

**Fix.** It is in [the patch of new fuzz targets](../../benchmarks/patches/fuzz-new-parsers.patch).

**Test.** In that patch, the forger signs each real message too, and panics if the tag differs.
