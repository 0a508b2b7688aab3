# OE4: A job of one server bars a drain

**State:** mended.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** It named only that NIC, and sent nothing on it. The drain was refused on its machine.

**Cause.** Every job that had the link was checked as if it needed one.

**Fix.** Such a job, or one that has lost the link's owner, is told only if no other has the link.

**Test.** `tools/cli/tests/network/cables.rs`, `jobs_that_are_starting_or_have_one_server_bar_no_drain`.

**Cost.** None.
