# CN10: A forked child keeps libfabric's ports

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Under libfabric with `GRAYWIRE_PORTS`, a rank forked a child and closed its job. Its next `init` found no free port.

**Cause.** The child had copies of the provider's listener and connections, which a close in the parent does not end.

**Fix.** A child loses both copies of the listener at the fork. An endpoint that closes shuts down its listener, and every connection that it accepted or dialled. A child that outlives its killed parent still holds those connections, which a provider replaces for any other process id.

**Test.** `a_forked_child_keeps_neither_a_port_nor_a_connection` in `crates/ofi/tests/endings.rs`.

**Cost.** A look at the process's descriptors for each endpoint that closes.
