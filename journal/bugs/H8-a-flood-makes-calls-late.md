# H8 = S9: A stranger's flood makes calls late

**State:** mended.

**How it showed.** Datagrams full of one-byte frames, sent to eight NICs, made a call of 2 s take up to 4.9.

**Cause.** A turn's reading was bounded in system calls, and not in frames or in time.

**Fix.** A turn reads for 20 ms at most, shared among its sockets, and for 1 ms once a request is in its margin. In direct mode a datagram is dropped
at its first frame that is invalid or has no header. A turn takes only those inputs from other threads that were there when it began.

**Test.** `crates/graywire/tests/faults.rs`, `a_datagram_of_junk_is_read_no_further_than_its_first_frame`. The bound in time is tested in `net/allowance.rs`, and by `a_socket_is_left_unread_once_its_time_is_up` in `net/mod.rs`.

**Cost.** A corrupt frame that passes UDP's checksum takes the rest of its datagram with it.
