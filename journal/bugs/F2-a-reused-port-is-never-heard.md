# F2: A replacement that gets a neighbour's old port is never heard

**State:** mended.

**Found by.** The testing of the data path.

**How it showed.** With `GRAYWIRE_PORTS` and several ranks on a host of one NIC, a replacement that got a neighbour's old port was never heard by the survivors. Six jobs of six were lost by their fourth restart.

**Cause.** A socket remembers the last train from each address. A later datagram counted as frames only if its envelope named the same endpoint, so all of the newcomer's passed for the dead process's cargo.

**Fix.** An envelope is known by its mark alone. To forget an address when a process arrives there would have left out whoever has not read that arrival yet.

**Test.** `another_rank_is_heard_at_the_address_of_a_train` in `crates/net/src/cargo.rs`. The job that showed it now outlives 15 restarts.

**Cost.** Random cargo looks like an envelope once in 2^47 datagrams, where it was 2^63. That costs only its train's repair.
