# NCCL's plugin over verbs, and its sockets

No RDMA hardware, GPU or NCCL was used. The evidence is a simulated NIC, and a C program on Soft-RoCE.

## The problem

The plugin copied every byte into UDP, which cannot come near an RDMA NIC, and cannot reach a GPU's memory at all. The library's [carrier](rdma-carrier.md) is safe from late
packets because an overdue piece goes again *into another slot*. NCCL's buffer is the only place for its bytes, so that rule cannot hold.

## Options

| Option | For | Against |
|---|---|---|
| The carrier under each session, with slots | Little new code | A copy at each end, and no way to a GPU's memory |
| The carrier, with bodies that point into NCCL's buffers | One scheduler | That scheduler sends duplicates and falls back to frames, and both read the body. Two NICs could write one range while its tag is checked |
| WRITE with immediate, as NCCL does | One trip less: the receiver need not know the size | The peer holds a key to the whole buffer for as long as any queue pair lives. A stranger who has seen it can write after the check, or after the completion |
| **SEND into receives that are posted on NCCL's buffer** | No remote rights, so the doctor's test of fences covers it. A completed receive is itself a fence | The size must be announced first. Failover waits for a fence |

Only the last was built. Soft-RoCE would have said nothing of their speeds.

The receiver schedules: the rail with the fewest open receives gets the next. So a slow rail gets less with no estimate of rates. Remarks go through the session's multipath layer and are read in
order. The carrier's control messages may come late, twice or never, and most of its cases follow from that. These have none of them. The watch for stalls and the back-off are shared with the carrier.

## What was nearly missed

- **A GPU does not always wait for the completion.** Under LL and LL128 it polls flags in the buffer, so a tag that is checked in place comes too late. NCCL marks such receives, and by default they go by UDP.
- **NCCL frees a buffer before it closes the connection,** so on an abort the fence belongs in `deregMr`. Deregistering is no fence by itself: the next region may get the same address and key.
- A sender whose acknowledgements are lost has a buffer that its NIC will read again, though the receiver is content. So both ends watch for stalls.
- A gray rail passes the check that proves a queue pair. The carrier clears its back-off at that check, and leaves the rest to probes. The plugin has no probes, so here only a life of 8 s clears it.

## Figures

300 seeds abandoned 884 queue pairs and rejected 289 altered segments, with no wrong byte and no buffer returned early. Both planted bugs are found within the default 30 seeds.
In virtual time, with round trips of 100 µs, no message waited as much as 22 ms when a rail lost 0.5%, 5% or everything. The NIC's timer is 1,074 ms.

## Sockets

Each session had a socket on each NIC, with half a MiB of buffers, and a poller. With 8 NICs and both directions that is 18 descriptors and 4.5 MB a peer, or 74,000 and 18 GB for an all-to-all of 4,096 ranks.

| How to find a datagram's session | |
|---|---|
| By its source address | Two processes have a session each way, and addresses move |
| By trying each key | The work grows with the peers |
| **By a number in the envelope, which its receiver chose,** as QUIC does | Direct mode left that field unused. It need not be believed, since the session's key then judges the frame |

Sessions now share a socket on each NIC for each traffic class, and another for peers on the same machine. The code that waited for an ended session's ports went with the sockets. Idle sockets are still closed, unless their ports are of a range.
The price is that they share its 256 KiB of unsent bytes too, so they take turns to be first.
