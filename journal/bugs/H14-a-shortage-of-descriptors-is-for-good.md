# H14, the driver's part: A short lack of descriptors or threads is for good

**State:** mended.

**How it showed.** With one or two descriptors free as a neighbour's replacement greeted it, a rank broke down. With none, it spun a core. A callback
thread that once failed to start lost every later callback.

**Cause.** An offer was taken from its socket whether or not its files found room, a greeting that failed was taken for an exit, and a listener that
could not accept stayed ready.

**Fix.** An offer is only peeked at until it has been admitted. What a shortage stops is tried again every 20 ms, and its sockets are not polled
meanwhile (`watch/shortage.rs`). The callbacks' thread starts with the engine. A panic of the watch's thread is now a breakdown, and keeps the sockets
open until the engine has stopped.

**Test.** `crates/graywire/tests/limits.rs`, `a_neighbour_is_met_after_there_was_room_only_for_its_socket` and
`a_neighbour_is_met_after_there_was_room_for_half_of_its_offer`; `crates/graywire/tests/stalls.rs`, `callbacks_run_when_no_thread_can_be_started`.

**Cost.** One more idle thread in each rank.
