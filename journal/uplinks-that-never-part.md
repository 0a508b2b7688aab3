# Agents that cannot part two leaves

At `c39960d5` an agent took a faulty uplink out by [hiding it from FRR](uplinks.md). A tester then turned a loss of 0.5% into no route at all, in four ways
([OP1](bugs/OP1-spines-cut-a-gray-leaf-off.md), [OP2](bugs/OP2-a-restarted-agent-cuts-the-last-way.md), [OP4](bugs/OP4-crossed-uplinks-part-two-leaves.md), [OP7](bugs/OP7-flaps-put-off-the-recall.md)).
They have one cause. **A hidden link no longer shows where it leads,** so the agent had to guess whether it was needed: which ports are uplinks, which destinations are leaves, and which vanished route is a lost leaf.
Each guess had a fabric that made it wrong, and even a right one cost the 1.4 s in which BGP starts a session again.

## The options

| Option | Built | Outcome |
|---|---|---|
| Go on hiding. Let one end choose, list the neighbour's own addresses, ask it by a digest what it still reaches, and break ties at random | No | Each case is mended, but a pulled cable still parts two leaves for BGP's 1 to 2 s. Two tables also differ for good reasons, such as filters and shared AS numbers, so the digest needs guesses of its own |
| Make `--uplinks report` the default | [Later](#why-the-default-went-back-to-report) | It is safe, and leaves every gray uplink in use |
| **Hide nothing. Let detours and warnings, which had only bridged FRR's 127 ms, last as long as the fault** | Yes | Chosen |

A detour keeps some of its route's next hops, and at least one. The daemons' next hops lead to the destination whichever is taken, so any such choice does too. That holds in every state, and so needs no recall, tie-break or memory.
`uplinks/choice.rs` is now a function of the routes and the links.

| The tester's case, on FRR 8.4 | `c39960d5` | Now |
|---|---|---|
| Both uplinks of a leaf are gray, and an address is shared | No route while they are gray | A route in 25 looks of 25 |
| The last way turns gray after a restart | No route while it is gray | A route in 25 looks of 25 |
| Crossed uplinks turn gray together | Parted for 1.4 s each time, and up to 17 s | Never parted, in 10 tries |
| A cable is pulled after a host's flaps | Parted for 64 s; 1 or 2 s with no flaps | Under 0.5 s |
| A host's cable is pulled | The gray uplink is used for 13.7 s | Not used |
| 40,000 routes by 32 next hops | 312 MiB | 33 MiB |

## What lasting detours needed

- **They must follow their routes.** The agent listens for the kernel's notices, where it had looked four times a second.
- **Warnings must be exact.** The Bloom filter's false members did no harm for a second. For good, a leaf of 3,000 prefixes would fill it and empty a whole spine, and since warnings are now passed on, two full filters would keep each other full.
  So they are a list of hashes of 56 bits, sent in pages that each replace a range. A lost page costs one turn.
- **Warnings must say how bad.** Otherwise a leaf could not choose between its own gray link and a dead one beyond the other spine.
- **Half of the cables is the wrong count for a warning.** On FRR, in three tiers, a leaf had two cables to one spine and one to another. It kept a cable to the first in spite of its warning. My drawn fabrics had all been even.
- **The shell must be replaced during a long reading.** With 40,000 routes by 32 next hops and busy cores, it ran out and removed the detours again and again: they were missing in 31 looks of 50. To replace it just before and after was not enough: with two such agents on those cores, it was 47.
- **One refused detour must not remove the rest,** as the shell did after any error.

## Where no agent answers

A spine with no agent hears no warning, so only FRR can stop it from sending by the link. At first the port was still hidden there, under stricter rules ([the patch](hiding-where-no-agent-answers.patch)).
Each route had to keep *more* than half of its ports, so two leaves that choose at once still share a spine. Every doubt recalls all ports at once, and it is the hiding again that waits.
A spine's own address still has to be guessed: it is one host address on a port that leads to three quarters of all destinations. That errs toward hiding nothing, and my first test fabric, of two leaves and three spines, was too small to pass it.

The rule did not hold fully. A pulled cable could part two leaves until BGP had started again, and a leaf that started behind a hidden port waited up to 5 minutes ([KB25](bugs/KB25-a-leaf-that-starts-behind-a-hidden-port.md)).
A gray link is better than none, so that was taken out too, and agents now hide nothing.

## The price

- A switch with no agent, or an old one, is no longer turned away from a faulty link between two agents.
- With no agent on the spines, only the leaf's own traffic leaves the link.
- A detour hides a change of its route until the agent has read the routes again, and for up to 2 s if the agent is paused. If the agent and its shell are both killed, it stays until an agent starts. That was so before, but detours lasted a tenth of a second.
- While a detour stands, a shell is started each second. While a warning stands, each query is up to 330 bytes longer.

## Why the default went back to `report`

The argument above has a wrong step: "the daemons' next hops lead to the destination whichever is taken". A second tester showed three ways in which they do not. The model had none of them, since its daemons knew of every fault and announced exact prefixes.

| Case, with one gray uplink left | Silence at first | Now, with `withdraw` |
|---|---|---|
| [Zebra restarts gracefully](bugs/FB3-a-restarted-zebra-takes-a-detour-for-the-best-route.md), and a cable is pulled | 33 s | 0.1 s |
| [The other way dies with its carrier up](bugs/FB1-a-spine-that-dies-beside-a-gray-uplink-parts-two-leaves.md) | 8 s | 1 s; BGP's hold time if no agent was there |
| [A cable is pulled behind a default route](bugs/FB8-behind-a-default-route-a-pulled-cable-parts-for-good.md) | For good | None; still for good behind an aggregate |

Routing alone keeps some flows alive in all three, so the rule does not hold, and `withdraw` must be asked for. The price is that by default every gray uplink stays in use.

Any choice of fewer ways is silent for as long as it takes to notice that those have died, so the rule can hold only up to that time.
To get there, a gray way should go only where the kept neighbour *vouches* for the whole prefix, and keeps doing so. That needs a new message, and agents on all spines. It was not built.
