# X2411: A PyTorch send is OK though its message has not arrived

**State:** mended.

**How it showed.** A send to a paused rank returned as soon as a third rank abandoned the communicator. A sender that then exited, as the documents allow, would have lost the message.

**Cause.** A failure must not fail a send whose message is on its way, as a retry would send it twice. So such a send was ended OK.

**Fix.** It goes on waiting, since messages outlive the failure. It fails if its receiver exits. If its own caller abandons it, it fails and breaks its stream, as at a timeout. A resync fails it too.

**Test.** `crates/engine/tests/job/messages.rs`, `a_send_that_is_to_be_confirmed_is_never_ok_before_its_message_has_arrived`.

**Cost.** A rank that is sending to a silent one hears of another's failure only at that send's deadline.
