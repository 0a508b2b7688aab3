# OA15 and SC19: A key with a final newline locks `status --store` out

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** The ranks and the command had one such key, and the command was refused.

**Cause.** The command trimmed it, and the ranks did not.

**Fix.** `read_key`, which all of them use, drops white space around a key, and a byte order mark.

**Test.** `crates/settings`, `a_key_is_the_same_however_its_file_was_saved`. It was not run on the old code, on which the bug's script failed.

**Cost.** Such a key has another value now. A standing `graywire store` that has one must be upgraded with its ranks, and given an empty log, since it refuses the old one (SC19).
