# How NCCL's plugin judges its links

No RDMA hardware or physical NIC was used. The evidence is virtual time, the released NCCL over UDP on veth pairs, and Soft-RoCE.

## The problem

With no agent the plugin never named a link that lost 0.5%, and took 0.9 to 1.4 s to name a dead one, at both ends of every path through it. Over RDMA it dropped the port's counters, so a gray near NIC kept everything ([NC8](bugs/NC8-a-gray-near-nic-keeps-its-load.md)).
It has no engine and no map of the job. It has sessions of two processes, which come and go.

## The options

| Option | For | Against |
|---|---|---|
| Turn the hosts' prober on in each session | It exists | A job of two cannot tell whose link it is, and each session would spend a NIC's whole budget |
| Be a rank of the machine's election, with a prober on duty | One detector for a machine | A prober needs a map of other servers' endpoints, which outlasts any session |
| Judge RDMA by the port's counters alone | No probes | They count every process's queue pairs, the far link's losses and full queues |
| **One `LinkJudge` for the process, fed by all its sessions' transports** | Payload is the evidence, at no cost. The scoring and damping are the agent's | Something must make evidence where payload does not |

So a probe is one full frame of a session's own transport, with a head that the multipath layer drops. It needed no format, no echo and no timer: it is counted as payload is. The peer is asked to send as many back.
Probes go only while a case is open, while a link is out, or on a hunch: a stall of a queue pair, or a port that counts a loss for each 2,000 of this process's packets. A link that loses one packet in 100,000 is never probed.

## Whose link

A link is probed toward up to three servers, and the judge leaves the worst of them out. A process with peers on one server only cannot do that. Three answers were weighed:

| | Against |
|---|---|
| It blames nobody | Two servers, which is every first trial, would never leave a link |
| It blames its own link, for the whole machine | In a large job most gray links would take two sound ones with them, for every job on those machines |
| **It blames its own link for its own sessions, says so with `peer=`, and has the peer do likewise if that has no better view** | `status` shows a link that may be sound. It has to ask every process, and no longer three |

Probing across rails would tell two hosts' links apart where routes join the rails. It was not built.

## What went wrong

- **A link that was dead one way was never named.** Its own frames went out, and their acknowledgements came back by other NICs, so only its peers saw a silence. They now tell it, and it counts their word as its own.
- **A link that had been dead came back 20 s late.** What it had lost was counted when the first frame got through, as two runs, which 80,000 clean frames had to make up for. Those counts are dropped.
- At heavy loss a case could reach its threshold before a second server had been probed. The judge is now told of each witness at the first loss.
- A lossy link that died stayed "lossy" if it had lost over a sixteenth.
- A wrong guess: that a test could call 50 ms of total loss a pause. The judge called it a loss of 41%, and it was one.

A silence is counted in answers and not in time: the peer must answer twelve keep-alives by other rails, one in each tick of 8 ms. So a process that is stopped, or has no core, is never blamed.

## Figures

From the onset until both ends of every path have left the link, in virtual time, among three servers. Over RDMA the port is read every 20 ms. Each row has 3 seeds, and no sound link was blamed.

| Loss | By UDP, ms | By RDMA, ms |
|---|--:|--:|
| 0.5% one way | 63 to 78 | 71 to 103 |
| Dead | 110 | 118 to 135 |

On Soft-RoCE a link that lost 0.5% was named, then carried no packet of payload, and was taken back. Holding its packets for 5, 20 and 50 ms at a time gave no verdict. Times mean nothing there.

While a link is out, an all-reduce of 25 MiB took 59 ms where it had taken 42, in one profile. The sending thread is the limit on that rig, and its pieces then go by seven sockets, each of which acknowledges every piece. The probes are a tenth of its packets.

## What is left

| | |
|---|---|
| A gray spine | Sessions have one source port, and a path that is neither end's fault is left only by a process with no other peers |
| An idle link | It is tested when payload first loses something |
| A receiver cannot see queueing | A long incast that drops single frames on one link could be blamed on it. No hour of congestion has been run under the plugin |
| A trace has no calls | NCCL's profiler interface would give them |
