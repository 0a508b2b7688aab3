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

`benchmarks/direct-links/dead_nic.py` kills and repairs one NIC after another among four servers of two NICs, and times until the last rank has left it. The aim is 200 ms. The machine's 32 cores had a load of about 25.

| The next NIC to die | Dead for, and then a respite of | `tcp`, ms | UDP, ms |
|---|---|---|---|
| Another server's, 16 faults | 2 s, 2 s | **Median 91, worst 125** | 67, 109 |
| Each server's two in turn | 2 s, 3 s | 65 to 81 | |
| The same | 2 s, 2 s | 95 to 134 for the first, and **267 to 288** for the second | 61 to 73 |
| The same | 3.5 s, 2.5 s | 62 to 86, and **1,778 to 1,837** | |
| The same, with `net.ipv4.tcp_rto_max_ms=1000` | 3.5 s, 2.5 s | 68 to 120 | |

An earlier run, on an overloaded machine, had a median of 208 ms, with half of its faults over 200. We had suspected the detector, and that echoes held up by an outage made it more patient. They add at most 25 ms.

**The cause is that a repaired link comes back late.** TCP has doubled its timeout throughout the outage, so its connections stay silent for up to as long again, and only then does the link's hold-down begin.
A server's last link is not left, so if the other NIC dies meanwhile, its verdict waits for the first one's return. Capping TCP's timeout removes the delay, which confirms it. That setting needs Linux 6.15.

Graywire cannot set the cap itself, as a provider does not show its sockets, and a reliable endpoint has no call to reset one connection. Opening the endpoint anew was not built: its peers' connections would still be backing off.

## What went wrong

- Loading Debian's libfabric took over SIGINT, SIGTERM and five more signals, by way of a library for one vendor's NICs. The handlers are now put back.
- A datagram whose path dies half way keeps its receive buffer until the connection times out, so 16 such peers stopped a healthy NIC. There is now a buffer more for each peer.
- libfabric 1.17 crashes if it is closed while `ofi_rxm` awaits the rest of a message that it has cut up, as it may after any dead link. Datagrams now keep to the size that it sends whole.
- `ofi_rxm` reports some errors with a null context, which was also the first receive's. Its buffer would have been freed while posted.
- A provider takes no message for a peer to which it is still connecting. Dropping those would pass for loss, so each peer has a queue.
