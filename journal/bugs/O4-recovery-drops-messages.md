# O4: A recovery throws away messages that were sent OK

**State:** mended.

**How it showed.** An all-reduce was retried, and a receiver got 0, 4, 5, 6 with no error.

**Cause.** Streams belonged to an epoch. What was in flight went at its end and what had arrived at the next join, and the count began again.

**Fix.** A stream lasts as long as its two processes. A message bears the epoch that its sender had last joined, and is dropped only if that is before a resync, or before the first epoch of either process. Where a replacement's messages begin, one receive fails. A receive that a failure has ended keeps later ones from its message until the recovery. The simulator's workers now send each step's messages once, however often the step is tried.

**Test.** `crates/engine/tests/job/messages.rs`: `messages_come_through_a_failed_collective_whether_or_not_they_had_arrived`, `a_receive_that_a_failure_has_ended_leaves_its_message_to_the_retry`, `whole_messages_outlive_their_sender_and_its_replacements_come_after_an_error`, `a_replacement_is_an_error_even_if_nothing_had_come_unless_a_call_has_said_so`; the campaign.

**Cost.** Protocol: a fragment's epoch has a new meaning. A caller that sends a step's messages again after a plain `recover` must now `resync`. A caller that recovers with a replacement may see one more error, from a receive.
