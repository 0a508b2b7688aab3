# NC3: The plugin notices a killed peer only at the deadline

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** A rank whose peer was killed waited 300 s for its error. With its own sockets NCCL has one at once.

**Cause.** Over UDP a death is only a silence.

**Fix.** Each side holds two idle TCP connections to the other. When the kernel closes one, the peer has half a second to answer a keep-alive.

**Test.** `a_killed_peer_is_noticed_though_a_nic_is_dead` in `tools/cli/tests/network/nccl.rs`, and the test after it for a peer that is only paused.

**Cost.** Four descriptors for each session, and a TCP port on each NIC.
