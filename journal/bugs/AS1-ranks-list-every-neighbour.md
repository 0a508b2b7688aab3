# AS1: Ranks list every neighbour to look one up, and a large job stops

**State:** mended.

**Found by** the run of 4,096 ranks, on `c622fd30` with the window for retries. It came with `794a9a54`, so `c39960d5` does not have it.

**How it showed.** Healthy steps took 1.2 s. Once links began to fail, the ranks spent 75% of the machines' cores in the kernel, a step took 47 s, and the next failed on all ranks and named a healthy one. Among 65 servers nothing showed.

**Cause.** To keep datagrams that would wait for ARP out of a socket, each socket read all of `/proc/net/arp` up to four times a second, on the thread that moves data. The kernel gives a page at a time, and walks the table from its start for each, under one lock for all namespaces.
With 4,096 NICs that takes far longer than the 250 ms for which the result was kept. A stalled rank is silent, and a silent peer is what makes others look. In a profile of a healthy start, those reads were already 11% of the machine, and over a third of its busy time.

**Fix.** A socket asks for the one entry that it needs, by `SIOCGARP` (`net/src/socket.rs`).

**Test.** `a_neighbour_is_looked_up_without_reading_all_the_others`, in `crates/net`, counts the bytes that are read beside 1,000 entries.

**Cost.** Before Linux 6.10 that call takes the lock that changes to interfaces take, so it may wait for one. It is made only for an address that has no route, or is silent while the socket has a queue.
