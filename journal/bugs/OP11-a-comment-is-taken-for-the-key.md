# OP11: A key file's comment is taken for the secret

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A key file had only its heading, as when the step that appends the secret has failed. The agent started without a word, and a machine that knew only the heading took a link out. A comment after the secret, on the same line, gave another key.

**Cause.** `read_secret` let a lone line begin with `#`, since a password may, and it stripped only whole lines.

**Fix.** What looks like a comment is never part of a secret. It runs from a `#` at the start of a line, or after white space, to the end of the line, and a file with nothing else is refused. To refuse only a lone line with a space in it would have left `#agents-key-for-production` as a secret. The agent, `agent submit`, and `--key-file` of `status`, `drain` and `run --machines` all use that one function.

**Test.** `crates/agent/tests/keys.rs`: `no_comment_ever_becomes_part_of_the_secret`.

**Cost.** A secret in a file can no longer begin with `#`, or have one after a space.
