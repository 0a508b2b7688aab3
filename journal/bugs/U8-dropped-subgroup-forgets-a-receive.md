# U8: Dropping a subgroup forgets a receive that has no deadline

**State:** mended.

**How it showed.** With `Duration::MAX` the message was sent, and the receive never ended.

**Cause.** A communicator with no timer was taken to have no request.

**Fix.** It is set aside only if it has no transfer, join or collective under way, and no message that has yet to arrive.

**Test.** `crates/engine/tests/job/messages.rs`: `a_receive_with_no_deadline_goes_on_when_its_subgroup_is_dropped`.

**Cost.** None.
