# A second carrier

## The problem

Clusters of accelerators send by RDMA, and some networks block UDP. libfabric reaches both kinds through one interface. No RDMA hardware was to be had, so all that follows is its `tcp` provider.

## Where to put it

| Option | |
|---|---|
| In place of the transport: one libfabric message for each of the multipath layer's, delivered when it completes | Not built. A provider cannot be made to give a buffer back, says nothing of a dead path for minutes, and authenticates nothing. Timeouts, path checks, signing and restarts would all have been written twice |
| **In place of the socket: frames in libfabric messages, under the same transport** | Chosen. Everything above is unchanged, and the provider holds only copies |

The price is a second layer of acknowledgements, a checksum, and one copy on the way out. On RDMA that would leave the processor as the limit, as it is with UDP.

The bindings are written by hand, since libfabric's calls are inline functions in its headers and building must not need them.

## Speed

An exact all-reduce of 25 MiB among four lone ranks, on loopback, on three virtual machines of 8 cores, twice on each, alternately. The target is 1.2 times UDP's time.

| Design | Median, ms | Over UDP |
|---|--:|--:|
| UDP | 53 | |
| Each datagram copied on the way in and out | 93 | 1.75 |
| That, with datagrams of 16,000 bytes, which `ofi_rxm` sends whole | 94 | 1.77 |
| That, with `ofi_rxm` given buffers of 64 KiB | 74 | 1.40 |

The second design receives straight into the shared heap, as UDP does. On three other machines, where UDP took 56 to 91 ms:

| | Median, ms | Over UDP |
|---|--:|--:|
| UDP | 79 | |
| `tcp` as it comes in 1.17, with datagrams of 16 KiB | 121 | 1.53 |
| `tcp` with `FI_OFI_RXM_BUFFER_SIZE=65536` | 88 | 1.11 |
| `net`, which became `tcp` in 1.18 | 84 | 1.06 |

So the target is met with that variable or that provider, and missed without. Against UDP's two best runs, both would miss it. No profile was taken.

## A dead NIC

In namespaces, four servers of two NICs left a dead one in 154 to 179 ms in 8 fresh jobs. With one fault after another the median was 208 ms, and 8 of 16 were over 200. UDP took 88 ms.
The machine had three times as much to run as it had cores. Why it is later than UDP has not been traced. The scheduler moves payload before the verdict with either.

## What went wrong

- Loading Debian's libfabric took over SIGINT, SIGTERM and five more signals, by way of a library for one vendor's NICs. The handlers are now put back.
- A datagram whose path dies half way keeps its receive buffer until the connection times out, so 16 such peers stopped a healthy NIC. There is now a buffer more for each peer.
- libfabric 1.17 crashes if it is closed while `ofi_rxm` awaits the rest of a message that it has cut up, as it may after any dead link. Datagrams now keep to the size that it sends whole.
- `ofi_rxm` reports some errors with a null context, which was also the first receive's. Its buffer would have been freed while posted.
- A provider takes no message for a peer to which it is still connecting. Dropping those would pass for loss, so each peer has a queue.
