# OE3: A job that is starting bars a drain

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** A neighbour with both NICs waited in `init`, and a sound drain was refused. The fix of G4 caused it.

**Cause.** A starting rank needed all its interfaces.

**Fix.** It objects only if it has no other.

**Test.** `tools/cli/tests/network/cables.rs`, `jobs_that_are_starting_or_have_one_server_bar_no_drain`.

**Cost.** None.
