# JN2: A byte-order mark makes another key

**State:** mended.

**Found by.** A trial of files as editors save them.

**How it showed.** An agent whose key file began with a byte-order mark had another key than its neighbours, and nothing said so. A file in UTF-16 did too. `--machines @FILE` took the mark, and each word of a comment, for a machine's name.

**Cause.** Four places each read such files in their own way.

**Fix.** All use the reader of the switches' tables, which is now the crate `text`. It drops the mark, skips a list's comments, and refuses what is not UTF-8.

**Test.** `crates/agent/tests/keys.rs`, and `a_list_of_machines_may_have_a_mark_and_comments` in `tools/cli/tests/usage.rs`.

**Cost.** A key file of raw random bytes is refused. The documents have always made one of hexadecimal digits.
