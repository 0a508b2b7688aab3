# OF9: A host that returns in another place obeys and keeps no drain

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** Rank 1 moved to a spare, and its mended host later took rank 2. That host's drained NIC carried half the payload. A new drain there was confirmed, and the next job did not have it.

**Cause.** The replacement found the address of another server's first process among its own, and concluded that its host posed as several servers. Such a rank takes no part in its machine's drains, and pins no socket.

**Fix.** A host poses only if this rank's own server began there too. A replacement that is started beside a running server still works, and now obeys that machine's drains.

**Test.** `tools/cli/tests/network/drains.rs`: `a_replacement_obeys_the_drains_of_a_machine_where_another_server_began`.

**Cost.** None.
