# OA13: A dead link's record that met a full disk is never written

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** The agent was restarted after there was room again, and had forgotten the link.

**Cause.** A failed write was only logged.

**Fix.** It is tried again each second.

**Test.** `a_dead_links_record_is_written_once_the_disk_allows_and_outlasts_a_withdrawal`.

**Cost.** None.
