# A launcher that forks its ranks, and has no special host

## The problem

Snapshots outlive their processes, so torchrun can already restart a job from them. But each restart imports PyTorch again, which cost a prototype 5.9 s
for a tiny model, nothing takes a lost host's place, and a host that falls silent costs the whole deadline.

## Who decides which hosts train

| | Why not |
|---|---|
| `torch.distributed.elastic`'s rendezvous on c10d | Its store is in one agent, whose loss ends the run. Its agents start ranks anew. Only its parser and `TCPStore` are used |
| Leases in etcd | Every job would need an etcd, and torchrun's command lines name none |
| Graywire's own store | It is on rank 0's host, which must be replaceable |
| Every launcher hears every other | 512 hosts would each read 5,000 messages a second, in Python |
| **One leader, which any launcher can become** | Chosen. These rows are reasoned, and only this one was built |

No consensus on a log is needed, since the one remedy is a new job with a random name, and a job's collectives need all its hosts. A launcher runs one job
at a time, and any two quorums share a launcher. A leader with an old plan can only cause a needless restart. The leader still speaks to every launcher ten times a second, and
no more than six launchers have been tried. That reasoning proved wrong, and [the agreement](launchers-agreement.md) has replaced it.

A host forks a lost rank again only if that rank had loaded its state, was killed by a signal, and is the only one being replaced in the job. Anything else is a new job.

## What each change gains

HSDP on two hosts of two ranks, with 195 MB of state a rank, on three cores of a busy machine and on loopback. The rows on snapshots come from a profile of two ranks, one run each.

| Change | By itself |
|---|---|
| A closed port is taken for a dead launcher, by `IP_RECVERR` | 2.9 and 3.5 s until the replay, against 4.2 and 4.3 s for a silent host |
| Forking only the lost rank | 1.7 and 1.9 s, against those 2.9 and 3.5 s for a new job |
| XXH3 in Rust for SHA-256 | A digest takes 35 ms for 170 MB. The pause before a step in which there is only a digest went from 214 to 348 ms to 165 to 235 ms, most of which is then the wait for the slowest rank |
| Spent pages are filled again, and pieces are received in place | A snapshot took 220 ms for 314 under DDP, and 290 for 520 under FSDP2 |

## What was missed

A step took 1.035 times its own code's time, for a target of 1.03, and 3 of 6 faults cost over 10 s in all: [the figures](speed-and-its-costs.md#recovery-under-the-launcher). The two pull against each other.
A snapshot costs about 0.25 s of a processor, and at 2.5% that spaces snapshots by 10 s, of which a recovery repeats half on average and one step more. With ranks that keep their
cores busy, a thread beside the step would only move that time. So the copy and the digests block, and only sends run beside the step. On GPUs, whose hosts have idle cores, a thread would help, as would digests on the device.

## What failed

- A launcher that could send but not hear kept its place for ever, since its claims to lead counted as signs of life. Only an answer that echoes the leader's clock does now.
  Such a host is replaced in under 4 s and not in 2. The protocol's simulation found it.
- A follower's lease was first overwritten by each message, and shrank to 0.6 s when its own messages were lost. It now only grows.
- Restarts were first counted from any new snapshot. A script that always fails after `train` would then be restarted for ever, so only a snapshot beyond all earlier ones counts.
- Objects that are still frozen at the exit make Triton's bindings print pages about leaks. Ranks now unfreeze them first.
