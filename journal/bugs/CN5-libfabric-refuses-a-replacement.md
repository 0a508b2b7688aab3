# CN5: libfabric refuses a replacement that has its predecessor's process id

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Under libfabric with `GRAYWIRE_PORTS`, a container that came back after its host lost power joined after 24 to 82 s, or timed out.

**Cause.** It had its predecessor's process id, and so its port. The peer's provider still had the old connection, which no signed reset could end, and refused the new one as a duplicate.

**Fix.** The provider's TCP sockets get keep-alives and a user timeout of 4 s, so the kernel ends a connection whose other end has gone. The replacement now makes 50 steps in 2 s.
To remove a replaced rank from the address vector was not tried. It would miss a connection that only its dialler has given up, and providers differ on sends that are still posted.

**Test.** `an_endpoint_replaces_one_that_went_without_a_word` in `crates/ofi/tests/endings.rs`.

**Cost.** An idle connection sends a keep-alive every 2 s. A cut of over 4 s costs a new connection, as may a pause of that length.
