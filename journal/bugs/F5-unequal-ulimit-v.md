# F5: A rank under `ulimit -v` breaks down beside a neighbour without one

**State:** mended.

**Found by.** The testing of the data path.

**How it showed.** A rank under `ulimit -v` broke down beside a neighbour with no limit: "mapping rank 0's memory: Cannot allocate memory".

**Cause.** A rank sized its heap by its own limit, up to 1 TiB, and each neighbour mapped all of it.

**Fix.** A rank maps as much of a neighbour's heap as its own share of address space, and says so in its offer. The neighbour lends only what lies within that, and spills the rest through the ring. A heap that is mapped in part gets no sums on the GPU.
To size all heaps by the least limit would not serve a replacement with a lower one. To map more on demand could fail in the middle of a call.

**Test.** `neighbours_may_have_unlike_limits_on_their_address_space` in `crates/graywire/tests/limits.rs`.

**Cost.** The offer has one more word. What is spilled is slow.
