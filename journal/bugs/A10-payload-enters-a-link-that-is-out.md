# A10: Payload enters a gray link seconds after all have left it

**State:** partly mended. One case is impossible: every rail in service gives no sign at all for over 200 ms, and then answers.

**How it showed.** With eight NICs of 40 Mbit/s, bursts of 40 to 90 packets entered a link that every rank had excluded.

**Cause.** A message that waits in long queues is copied to the other rails, and after 50 ms sets off the search for a path. The link that is out is idle, and answers at once. Once the message was on all the clean rails that had answered,
that link was the only one left to try, though their answers showed that they worked. This was found on a model: the real bursts are too rare to trace.

**Fix.** A link that is out gets no payload while a clean path to the peer has an answer that is under 400 ms old. Preferring only the clean paths that the message is not yet on was tried first, and changed nothing. Counting
answers through a third server made `reach.rs` fail, so those do not count.

Packets were still seen to enter afterwards, in two of three runs. Some were the search's padded checks, whose padding was all ones, which is also how the audit's tap knows payload. Checks must cross a link that is out, since it may be
the only path, and they carry nothing that anybody waits for. They are now padded with `0x7f`. A tap for that saw 1 to 6 packets on a link in 4 of 13 runs. The tap for payload has since seen none in 12 runs of 13.
In the other, on cores that a compiler shared and with reroutes of 226 and 312 ms, it saw 90 and 109. That fits the case below, but was not traced. It did not recur in four more runs, on cores that compilers and simulations shared.

**What is left.** Take two networks. In one, every rail in service holds all frames of a pair for 300 ms. In the other those rails are dead for that pair, and the link that is out is its only path. For 300 ms the sender sees the same in both,
so it does the same. P3 wants payload off the dead rails by 200 ms, which is before it can tell, and then that payload enters the link in the first network too. A longer wait only moves the case: for any wait, a longer queue exists.
A path whose acknowledgements keep coming is not silent, however long its queue, so this takes a sudden and total silence.

**Test.** `crates/multipath/tests/last_resorts.rs`: `a_link_that_is_out_gets_no_payload_while_the_others_are_only_queued` and `known_issue_queues_of_over_200_ms_on_every_rail_pass_for_dead`.

**Cost.** Where clean paths carry checks and lose larger packets, the last resort is taken 400 ms after their last answer.
