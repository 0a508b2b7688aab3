# X9205: `flush` and `close` report success for a message that never arrived

**State:** mended.

**Found by.** An independent tester of the library's core, with real processes.

**How it showed.** A rank sent to one that was paused, and that was then killed and replaced. A barrier failed and was retried. `flush` then returned, though no process had ever had the message.

**Cause.** The loss was forgotten at the next join if the caller had had any error since the exit. But no such error says anything of the message.

**Fix.** Only a `resync` forgets it, as the documents say.

**Test.** `crates/engine/tests/job/messages.rs`: `a_message_that_ended_with_its_receiver_stays_undelivered_until_a_resync`.

**Cost.** A job that loses a receiver with a message on its way, and goes on by `recover` alone, gets `Undelivered` from the sender's `flush` and `close`, even if it has sent that message again. `resync` and `graywire.torch.recover` clear that.
