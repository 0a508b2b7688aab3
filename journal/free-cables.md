# When a cable is free

## The problem

A drain binds every job on the link's machine, but `drain` and `status` judged by the jobs that they could survey from the operator's. Five ways were found to be told that a needed cable was free: G4, G11, G16, OA2 and OA7.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Mend each: list all launches, refuse while any job is unasked or has a nameless link | A job with no rank on the operator's machine is still missed, as is every other job when the name is `s5.n3`. A paused job would block drains on machines where it has no rank |
| Read the interface's counters | An idle or paused job sends nothing and still needs the link, and probes never stop |
| Have ranks publish their needs on the machine's mesh | Jobs of one NIC and NCCL's plugin take no part in it, and they need their link most |
| Have one rank decide orders in turn | It can be the one that is cut off, and it knows only its own job |
| **A rank on the link's machine asks the jobs there** | |

That rank finds them as an operator would, and needs no store. It asks on a thread of its own, since two jobs may be asking each other. Each job answers from `Needs`, which also judges the operator's own job.
A job that does not answer objects. The questions are repeated after the order, and an objection then withdraws it.

## What failed

Jobs were first told and confirmed one after another. Those that share no detector then waited for each other until the command gave up, so all are told first.
Two conflicting drains at first both withdrew. Now the earlier waits.

## Jobs that obey no drain of ours

A job on a macvlan of the NIC, another user's, and one in a container were all missed ([OE6](bugs/OE6-drain-misses-a-job-on-a-subinterface.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Make a subinterface the same device as its NIC | One VLAN's fault would condemn the others, and stored drains would change their names |
| Refuse beside any other user's job | It may be on other NICs, or have left this one, so no two users could ever drain |
| Ask rtnetlink for the cables at each question | That waits for a lock which every change to any interface takes, and the answer is due in 1.2 s |
| Enter the other namespace and ask | It takes root |
| **A nameplate for each interface of each rank** | |

A nameplate is an abstract socket whose name has the job, the interface, its Ethernet address and its cable, as they were at the start. Anyone can read that, in any namespace that has a visible process, and while the rank is stopped.
Another user who connects is told which links the job still uses. A container's macvlan is tied to its NIC by its address, which the kernel lists among the NIC's own.

Such a job does not obey the order, and a stranger could forge its nameplate. So it never undoes a drain. It only keeps the command from confirming it, and `status` from calling the cable free.

## Where it cannot know

Silence used to count as proof. Now a rank answers with one more job, `(unseen)`, for each interface whose cable may carry what it cannot see. `drain` then says that the link is not known to be free, and fails, though the order stands.

| Sign | Why |
|---|---|
| The interface rests on another namespace's, and no process of that one is visible | It is a pod's macvlan, and the host's jobs are hidden |
| The NIC takes frames for an address that no interface here has, and no other namespace at all is visible | The job is in a pod on the host's network, or behind `hidepid`, and some container has a macvlan |
| The NIC has virtual functions, or is one | Their frames pass no interface that is seen here |

Two simpler signs were not built. To doubt in every PID namespace would confirm no drain in any container, even on a NIC that is shared with nobody. To let an unmatched container hold every cable would do so for VLANs of other NICs too.
`status` shows `(unseen)` only for a drained link, or every gray link of a host with virtual functions would look as if it had not been left.

The price is that such sites never get a confirmed drain, and must look at the switch's counters. Before, they got one that meant nothing.
The list of interfaces is now read for every question, which takes the kernel's lock. If that is late, the answer is missed, and the cable is not called free.

## Limits

OE6 lists the jobs in other namespaces that are not seen. A job that starts later with only that link uses it, and `status` then says so.
