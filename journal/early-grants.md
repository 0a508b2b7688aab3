# One RDMA write for each of NCCL's messages

No RDMA hardware was used. The evidence is a simulated NIC and Soft-RoCE.

## The problem

Over verbs a message took an announcement, a grant and a receipt by UDP, through the plugin's thread: two round trips and three datagrams, each with its acknowledgement. NCCL's own transport takes a write that is made in advance, and the payload's.
The announcement carries tags, which a trusted fabric does not need.

## The options

| Option | For | Against |
|---|---|---|
| Post NCCL's buffer as a receive at `irecv`, and SEND into it | No peer may write | Receives are filled in order, so connections could not share a queue pair: an idle one would block the rest |
| NCCL's ring of grants, written into the sender's memory | One write | The sender must poll memory, so its thread cannot sleep, and it must give a right to write too |
| **A grant in a small SEND on the lane, and a write with an immediate** | A grant holds for one lane, so the old fence ends it. Only receivers can be written | Both take the peer's receives, and so need credits |

| When is a send done? | |
|---|---|
| At the NIC's acknowledgement, as with NCCL | A fence discards completions that have not been read. The receiver would grant the message again, and the sender would no longer have it. To trust the acknowledgement would rest on what a NIC does as its queue pair is destroyed |
| **At the receiver's receipt** | It is a third small message, which travels beside that acknowledgement and shares a SEND with the next grants. It delays no delivery |

A message that does not suit its grant is *declined*, and goes by the old segments: one of over 1 MiB, whose single completion would look like a stall, or one that the sender's NIC cannot reach. With no lane, the receiver asks in frames.
Each end times only its own sends, since a grant may wait for ever.

In virtual time a message whose grant is there arrives in one trip, and a run of 500 sends no frame.

## What a message costs on Soft-RoCE

`lab/rdma/plugin-calls.sh` counts it, for 800 messages of 8 KiB from one rank. A guest has one emulated processor, on which a message takes 30 ms.

| For each message | |
|---|--:|
| Packets of RDMA's payload, all by the near rail | 2.0 |
| Small RDMA packets from that host: its grants and receipts, and acknowledgements | 3.9 |
| UDP datagrams, which are five a second | 0.17 |
| Doorbells, which are system calls only on Soft-RoCE | 1.7 |
| The caller's other calls within the plugin: to wake its thread, and for the lock | 0.22 |
| That thread's other calls | 5.9 |

The last three are under `strace`. So this rig cannot show a count of none. The caller loses the one processor for longer than its lease of 500 µs, and the thread then takes over and polls.
By the code, a caller that keeps its core makes no call for a message, and the thread makes two or three for each lease. That has not been counted. The datagrams were not told apart: keep-alives and a stall's queries go by the clock.

An earlier count found 220 datagrams a second, and this one first found 226, with no payload by RDMA at all. The fault was the test program's: with steps of a fixed size it sent from memory that it had not registered, so each grant was declined and each message was fetched in frames.

## A stall condemns nothing

A lane that stalled kept its rail out for 125 ms to 8 s. One that has served for 125 ms is now replaced at once, and only lanes that fail sooner back off. In virtual time pauses of 5 to 50 ms held no message for over 21 ms, and the rail had payload again within 9 ms of their end.
A lane whose check has waited out a pause is that patient for its next hundred messages.

## What went wrong

- A receipt for a message that had come in frames was put on a lane that was still being connected. Its completion passed for the lane's check, and the next write took the check's receive. Seed 16 found it.
- `all` stops at the first rail that takes a buffer, so the others were registered at first use. A GPU's test, whose memory is unreadable by then, never used its second rail.

## The rest of the differences from NCCL's transport

| | |
|---|---|
| Relaxed ordering; a cache of registrations | Built. Soft-RoCE takes the flag and ignores it |
| A device that has been reset | It is opened again. Soft-RoCE cannot be removed while it is open, so the test makes its descriptors answer `EIO` |
| Port events | Not read. A lane stalls within 4 ms, and the interface's carrier is already a verdict |
| ECE | Not built. Nothing here could run it |
| `maxRecvs` of 8 | Not built: see below |
| A flush by reading back through the NIC | Not built. It must go by whichever NICs wrote the message, one of which may since have died, and only a GPU can show that it works. H100s ask for no flush. Others still block in the driver's |

## Why `maxRecvs` stays 1

This is from NCCL's `src/transport/net.cc` at `351f33fd`. Nothing was run.

| | |
|---|---|
| What uses it | Only connections that are `shared` (lines 301, 882 and 1070), which are those of `ncclSend` and `ncclRecv`, and so of all-to-all. A ring's or a tree's never are, so no all-reduce, all-gather or reduce-scatter would change |
| What it gains | Up to eight local ranks that send through one proxy share one connection, and their receives one grant. NCCL wants that to spare queue pairs. Here all of a session's connections share one already, so only some grants would be saved |
| What it takes | A group's sends come in any order, and are matched by tag. Here a message is matched by its number in its connection, in pieces, announcements and early grants alike. With one stream a send whose tag is not next would block the others, so each tag needs a stream, a window and a close of its own, in all three |
| What could test it | The stand-in for the GPU plays only the ring's all-reduce. The released NCCL would never make a grouped receive under it, so it would first need the kernel of sends and receives |

A mistake would put one rank's bytes in another's buffer, on a path that no test of the real library reaches. With 1, NCCL gives each pair its own connection, which is right and only uses more of them.
