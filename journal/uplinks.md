# A switch takes its own gray uplink out of ECMP

This is the design of `c39960d5`. It could part two leaves, and [another](uplinks-that-never-part.md) has taken its place.

At `7b8df9d9` nothing left a gray uplink or spine. The agents named the link in about 100 ms, and the verdict went to a log. On Linux leaves and spines
([the rig](leaves-and-spines.md)), 84% of the link's payload was still entering it when the fault ended.

The plan was to edit the kernel's next-hop groups. Three ways were tried by hand first, on two leaves and two spines with FRR 8.4.4 and eBGP, watching `ip monitor` on both leaves.

| Way | The leaf's own route changes after | The other leaf's | Afterwards |
|---|--:|--:|---|
| Replace the group with one that lacks the port | 5 ms | Never | **zebra put the port back 10 ms later:** "Kernel updated a nexthop group with ID that we are still using for a route, sending it back down" |
| Set the port's operational state to `testing` | 76, 77, 78 ms | 127, 127, 125 ms | Routes were whole again 1.2 s after `state up`, three times of three |
| The same, and delete the port's next hops, as a loss of carrier does | 4 ms | 125 ms | **The group never got the port back.** zebra believed that it had, so the leaf used one uplink from then on |

The first way has a second fault, which no daemon causes. A spine has one link to each leaf, so for a loss on the way down there is no group to edit: the *other* leaves must stop sending to
that leaf by that spine. Only the routing protocol tells them. So the agent reads the groups, sets the state, and lets the daemon rewrite them. `testing` was chosen over `dormant` because 802.1X uses that.
A packet socket that passes the queue by needs only a carrier, so probes go on, and the link earns its return as any other does.

**The price is FRR's 76 and 127 ms,** of the 200. They hardly vary, and look like two of bgpd's queues of 50 ms. No setting, and no later FRR, was tried.

## The rules, and why each is there

They are a state machine, `uplinks/choice.rs`.

- **Half of the uplinks stay,** and the worst go first. One that is out gives way only to one that loses 16 times as much, or two gray links would take turns.
- **Half is not enough.** With two spines, one leaf may leave the first and another the second, and then they have no path. So a link stays if it is the last next hop of a route.
- **But only of a route that has had two.** My first rule would never have taken anything out of a real fabric, where each spine announces its own address, which has one path. The rig's spines now do that.
- **A path can also be lost afterwards,** when another leaf's remaining uplink dies, or two leaves choose at once. So all links go back when a destination vanishes. A leaf that has died looks the same, so that lasts 15 s at most.
- **Recalls back off,** from 1 to 64 s. If leaves announce their uplinks' subnets, a sick spine makes those vanish each time, and all links would flap. In the model that is now 12 returns in ten minutes.
- **The spine follows the leaf,** by one more field in the query. Over a dead link bgpd's last word never arrives, and the spine would go on announcing the leaf until its hold timer ran out. The field comes last, and reads as zero from an older agent.
- **A killed agent must not leave a link out,** since it could then never be recalled. The kernel has no lease for this state. A shell that waits on a pipe is the smallest thing that outlives `SIGKILL`.

## What is left

- [Detours](sick-switches.md#detours) now bridge FRR's time.
- A destination that first appears while the only link to it is out is never learnt. Only a periodic recall would find it, at the price of gray traffic.
- An ASIC's driver, BIRD, OSPF, IPv6 and unnumbered BGP were not tried. With `nexthop_compat_mode=0` a route does not list its ports, and `netlink-packet-route` 0.33 cannot read next-hop objects, so nothing is taken out.
- The routes are read whole, every 8 s, and four times a second while any verdict stands. That was not measured with a large table.

## Hosts

A flow changed its source port only with `GRAYWIRE_DETECTION=host`, though a site with agents on its hosts sets `off`, and may have none on its spines. `7f7fec3b` made it do so behind any plain switch.

That made `no_rank_is_busy_in_a_recovery` fail, and I first blamed flows that try every port of a dead server. But the test failed on two seeds of four without the change, too. These are the busiest rank's frames
among 36, 72 and 144 servers, where each may be 1.3 times the one before:

| Seed | Before | After |
|---|---|---|
| 1, the test's | 481, 483, 617 | 713, 543, **733** |
| 2 | 474, 569, **761** | 493, 570, 608 |
| 3 | 705, 552, **779** | 687, 553, **779** |
| 4 | 529, 546, 592 | 489, 541, 592 |
| Their sum | 2,189, 2,150, 2,749 | 2,382, 2,207, 2,712 |

That commit held the four seeds' sums to the same limit, and they grow by 1.28 and 1.23. But a second reader found that looser, and a failing fault test calls for a fix of the system. So the test is as it was, and
**the change is undone.** [source-ports-always.patch](source-ports-always.patch) has it, with a test of its own. What sometimes adds 200 frames must be traced and mended first.
