# NB1: One pause stalls an all-to-all through the plugin for good

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Three servers of four NICs fell from 960 messages a second to 65 after a pause of 1 s, and the job was lost at its deadline.

**Cause.** [PL11's](PL11-a-paused-peer-stalls-all-others.md). With 16 sessions a process, the searches kept each other going.

**Fix.** PL11's. The same job had 939 messages a second before the pause and about 1,100 after it, and named no link.

**Test.** `checks_of_a_paused_peer_wait_in_no_socket`, with three servers.

**Cost.** PL11's.
