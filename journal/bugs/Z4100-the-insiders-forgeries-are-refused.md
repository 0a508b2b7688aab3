# Z4100: The fuzzer's insider forges no segment that is accepted

**State:** mended.

**Found by.** Having its forger sign real frames, and comparing the tags.

**Cause.** A stream's name ends in its receiver's salt, and the forger leaves that out. So every altered segment and acknowledgement dies at its tag.

**Fix.** The forger adds the salt.

**Test.** `insider`, in `lab/fuzz/tests/corpus.rs`: the forger signs each real message too, and panics if the tag differs.

**Cost.** None.
