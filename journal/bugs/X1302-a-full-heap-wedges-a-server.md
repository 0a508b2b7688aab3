# X1302: A full heap stops all of a server's messages, and keeps replacements out

**State:** mended.

**How it showed.** Under `ulimit -f`, with shared vectors filling the heap, a sum of one element failed at its deadline. And a neighbour's replacement timed out in `init`.

**Cause.** The fix of M9 had a message wait for room, and all later ones behind it, though the room might never come. A ring pair takes fresh room in the file, which blocks could use up for good.

**Fix.** A body that has no room is copied through the ring itself, in parts of 72 bytes, so nothing waits for room and no call fails for want of it. Blocks leave a sixteenth of
the file for ring pairs, of 20 KB each. Those are still never reused, so a limit of 100 MiB allows some 300 replacements on a server whose heap has been full.

**Test.** `crates/graywire/tests/limits.rs`, `a_call_that_shared_memory_cannot_hold_succeeds`, `a_full_heap_stops_no_call_or_message` and `a_full_heap_keeps_no_replacement_out`.

**Cost.** Protocol: a new kind of descriptor between neighbours.
