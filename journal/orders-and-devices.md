# An order belongs to a device

## The problem

A job numbers links by its ranks, and a machine keeps drains by device. When a rank moves, the job's last order for its link is about another cable.
A replacement took every drain from before its own start for another machine's, and every undrain for its own. [G1, G2 and G19](bugs/G1-an-order-belongs-to-a-device.md) each showed in 3 runs of 3.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Treat undrains like drains | It still goes by clocks, and a restart in place still loses the order that it missed |
| A field for the device in `Verdict` | Switches hold and send verdicts within 32 KB. And the rank that takes an order does not know the device |
| Each link announces its device at the start | That is one verdict to all ranks for each of 4,096 links, in every start |
| The NIC's address, as the ordering rank sees it | Addresses change under a running job, and are translated |
| The owner's incarnation | A replacement would need the claims of earlier processes, which the store may have lost |
| **A mark in the version's low 21 bits** | |

The mark is 0 for the device with which the job began, so a start announces nothing. A rank that has moved has a digest of its device as its mark. Whenever the job's last order has
another mark, the link's owner overrides it with what its machine holds. Whoever gives an order copies the last mark, and a machine takes only orders with its own.
Only the owner overrides, so two machines cannot contend. The mark's highest bit says that the word is such an echo, which [no machine stores](bugs/SB10-a-replacement-erases-another-jobs-drain.md). A machine's files keep plain microseconds, as before.

## Limits

A card counts as the first if it has the hardware address that the roster gives, and its rank has one of the roster's IP addresses. So a new container that is handed the same NIC keeps its drain, though its network namespace is new.
IP addresses alone were tried first, and a spare that took them over passed for the first machine. Hardware addresses alone would confuse machines on separate networks that have the same one. An interface with no Ethernet address is known by its kernel's boot.

Two devices have one mark once in a million times. Orders that have not heard of each other are ranked to the millisecond.
