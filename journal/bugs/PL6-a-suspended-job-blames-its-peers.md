# PL6: A job that was suspended as a whole fails as it wakes

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** All processes were stopped for longer than the deadline. On waking, one said that its peer had not answered by any NIC.

**Cause.** The process counted its own pause as the peer's silence.

**Fix.** Sessions, greetings and RDMA's loans all time their deadlines by one `Stopwatch`, which counts only so much of a gap between its readings. That includes a close's wait for its fences.

**Test.** `a_pause_of_both_ends_is_no_silence_however_long_and_a_dead_network_still_is` in `connections/session/tests.rs`, and `rounds_back_off_and_count_no_pause`.

**Cost.** A process that seldom gets a core reports a dead network later.
