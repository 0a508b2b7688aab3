# O9 = T9 = K13: A send followed by an orderly exit is lost

**State:** mended.

**How it showed.** A message that needed over a second, on a slow link or to a paused receiver, never came, and `close` said nothing. A process that ended by `os._exit` lost 4 MiB every time.

**Cause.** `close` lingered for one second whatever was undelivered, and a sender never learned that a message was whole at its receiver.

**Fix.** Receivers acknowledge whole messages. `close` first does a `flush`, which waits for that, the deadline or the receiver's exit, and raises if a message was not confirmed. So do the interpreter's exit, `destroy_process_group` and the end of a `multiprocessing` child; a Rust communicator that is dropped waits and logs. Nothing can run at a bare `os._exit`, so PyTorch's sends complete only once confirmed (`Request::Deliver`), and the library's own callers have `flush`.

**Test.** `crates/engine/tests/job/messages.rs`: `a_message_is_under_way_until_it_arrives_or_its_deadline_passes_or_its_receiver_exits`. `python/tests/test_messages.py`: `test_a_sender_that_leaves_waits_for_a_receiver_that_is_paused`, `test_close_raises_if_a_message_has_not_arrived_by_its_deadline`, `test_a_pytorch_send_that_has_returned_outlives_any_exit`.

**Cost.** An acknowledgement in each turn in which a message has become whole. A PyTorch send takes its transfer and a round trip, where it took a copy. `close` may take a deadline, and in Rust returns a `Result`. If the last acknowledgement is lost with its sender, the error is a false alarm.
