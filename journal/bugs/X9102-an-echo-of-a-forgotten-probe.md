# X9102: An echo that queued for over 38 ms may not end a silence

**State:** mended.

**Found by.** A developer, who traced [X9101](X9101-a-peers-pause-beside-a-queue.md) in the simulator.

**How it showed.** Two servers had rails that no router joins, and a tenant kept 80 ms queued on one link. After nearly any pause of the other server, of 100 to 540 ms, one end of that rail was left as silent.

**Cause.** In a silence, single probes go every 37 µs. A session remembers 1,024 trains, which is 38 ms of those, and ignored an echo of any other. So once the single probes had begun, no echo that came through a longer queue counted.

**Fix.** While a session has as many trains as it can hold, an echo that is newer than any before counts, with the age of the oldest train as its round trip (`crates/probe/src/session.rs`). A replayed echo is not newer.

**Test.** `lab/sim/tests/hosts_alone.rs`: `an_echo_of_a_forgotten_probe_ends_a_silence`.

**Cost.** None.
