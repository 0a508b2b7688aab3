# ST8: Another user holds up a replacement

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** With 100 of the store's socket names taken, a replacement did not join. Holding the name of a dead rank's presence also kept replacements out, in 3 runs of 4.

**Cause.** The store's names were numbered in the clear, and each that was taken cost 2 s. Any socket with the presence's name passed for the dead rank.

**Fix.** A rank that finds the store's name taken binds a random one, as for [BU9](BU9-another-user-keeps-keyless-ranks-apart.md). A rank's claim has its presence's inode, and a replacement asks the kernel which socket holds the name, as for [ST28](ST28-another-user-hides-a-paused-rank.md).

**Test.** `test_another_user_who_takes_and_drops_a_keyless_stores_name_keeps_no_ranks_apart`, and `whoever_takes_an_ended_process_name_does_not_pass_for_it`. The first script holds at `f2cc65ba`.

**Cost.** A few bytes in each claim. On a kernel without `unix_diag`, a held presence still keeps out a replacement that cannot see its predecessor's process id.
