# A10: Payload enters a gray link seconds after all have left it

**State:** partly mended. It still does if every rail in service takes over 200 ms to answer.

**How it showed.** With eight NICs of 40 Mbit/s, bursts of 40 to 90 packets entered a link that every rank had excluded.

**Cause.** A message that waits in long queues is copied to the other rails, and after 50 ms sets off the search for a path. The link that is out is idle, and answers at once. Once the message was on all the clean rails that had answered,
that link was the only one left to try, though their answers showed that they worked. This was found on a model: the real bursts are too rare to trace.

**Fix.** A link that is out gets no payload while a clean path to the peer has an answer that is under 400 ms old. Preferring only the clean paths that the message is not yet on was tried first, and changed nothing. Counting
answers through a third server made `reach.rs` fail, so those do not count.

**What is left.** If all clean rails are silent for 200 ms while the other answers, they may as well be dead for this pair, and the step comes first.

**Test.** `crates/multipath/tests/last_resorts.rs`: `a_link_that_is_out_gets_no_payload_while_the_others_are_only_queued` and `known_issue_queues_of_over_200_ms_on_every_rail_pass_for_dead`.

**Cost.** Where clean paths carry checks and lose larger packets, the last resort is taken 400 ms after their last answer.
