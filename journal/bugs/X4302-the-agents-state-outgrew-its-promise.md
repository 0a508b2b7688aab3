# X4302: The agent's state is 8 bytes larger than was promised

**State:** mended.

**How it showed.** The list of promises says 32,256 bytes for 128 ports, and `docs/agent.md` said 32,264.

**Cause.** The lease on colours added a map of one word, and the build checked only the 32 KB.

**Fix.** What a port knows of its neighbour is packed. The state is now 31,240 bytes.

**Test.** The build fails above 32,256 bytes (`crates/agent/src/daemon/mod.rs`).

**Cost.** None.
