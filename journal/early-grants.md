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
| `maxRecvs` of 8 | Not built. NCCL wants it to spare queue pairs, and here all of a session's connections share one already. Each tag would have to be a stream of its own |
| A flush by reading back through the NIC | Not built. It must go by whichever NICs wrote the message, one of which may since have died, and only a GPU can show that it works. H100s ask for no flush. Others still block in the driver's |
