# ST28: Another user hides a paused rank

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** They filled its queue, and listened on its name with another type of socket. `status` then found no job.

**Cause.** Every socket that was listed under the name had to be the user's.

**Fix.** The kernel is asked, by `sock_diag`, which stream socket has the name. To filter `/proc/net/unix` by type would not do, since a name with newlines adds any line there. A replacement asks the same of its predecessor's presence, which is the second half of ST8.

**Test.** `a_paused_rank_is_found_though_its_queue_is_full_and_its_name_is_listed_again`, and `whoever_takes_an_ended_process_name_does_not_pass_for_it`.

**Cost.** Three small crates. On a kernel without `unix_diag`, a rank whose queue is full is not found.
