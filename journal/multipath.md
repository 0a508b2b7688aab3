# Failover as a layer of its own, and a rank with many NICs

## The problem

A rank *was* a NIC. So a detour needed another process, a paused rank took a working NIC from its neighbours, and a rank that was alone in its server had
one NIC and no failover, however many the machine had. Four ranks on one interface counted as four links, each with a detector of its own. And the code that
routed messages knew about communicators, epochs and votes, so that nothing else could use it.

## What a NIC is

| Option | Against |
|---|---|
| A. Keep one owner for each NIC, and let a lone rank own several | A paused rank still holds its NIC, and every detour still crosses two more processes |
| B. Every rank opens every NIC, and relaying goes | An emulated NIC is one cable with one count of frames, and a job of 32,768 ranks with eight NICs has more sockets than a frame can address |
| C. A table of *endpoints*, each one rank's use of one NIC. A path uses the two ranks' own where they exist, and the owners' where they do not | Two kinds of path to test |

C ships (`crates/topology`). It is B in direct mode and A on the emulated fabric, with no branch on which: only the table differs. The owner's endpoint has its
NIC's number, so with one NIC a rank the three numberings coincide, and no frame, verdict or report changed.

The two ways were **not** compared on the emulated fabric, where only relaying can run: several processes on one emulated cable would need an emulated NIC with
a queue for each, and a shared count of frames. [In namespaces they were](processor-cost.md#relaying-or-a-socket-on-every-nic), and relaying was the quicker. On the loopback, ranks that are given no interfaces each stand for a NIC, so that tests still relay.

## Delivering once

The old layer could deliver twice, and every reader had to expect that. Now each sender numbers its messages to each receiver, which keeps the numbers as ranges.

**Wrong guess:** that the sender could tell the receiver a *floor*, below which everything was acknowledged and could be forgotten. An acknowledgement comes from
the far relay, and not from the reader. A later message that came directly could overtake one that was still in the relay's ring, raise the floor, and have it
dropped. This was found on paper. Without a floor a cancelled message leaves a gap of 16 bytes for ever, which is one or two for each failure.

## With no rail in common

[The first answer](rails.md) raced a copy on every rail, held links included. The [scheduler](scheduler.md) now notices a silent path within a few round trips, so the
candidates are tried in turn instead: a pair of NICs on different rails, a third server, and only then a link that is out of service. The same seven tests pass.
A forwarder takes charge of the message and sends its origin a receipt, since its own acknowledgement says nothing of the second hop. A message with no receipt after 250 ms
is sent again, since the forwarder may have been paused between the two.

**A forwarder once lost messages.** With one server's links both in service and one link out in each of three others, [an audit](unruly-callers.md) saw a step wait out a deadline of 4 s. When the
forwarder's own way onward stalled for a moment, its scheduler chose a further forwarder, which the router then refused, since only an origin may choose one. That left the message on no path, so it was never
overdue, and the origin's repeats were dropped as already known. The scheduler now leaves forwarders out for another rank's message, and the router refuses nothing.

A job of two servers on separate subnets showed one more case. Each had lost a different rail, and neither could tell which end of the first was at fault, so a link that worked was out
and a dead one was in service. While a rail is in service the scheduler used to try nothing else, on the guess that its peer was paused. It now goes on to the other
links that are in service, and with only two servers to those that are out. At first it did so however many rails were silent. During a partition every NIC then
gained several new senders, whose grants outlasted it, and steps took 1.25 times as long for two seconds afterwards. It now does so only with one or two rails left.

## What judges a path

| Before | Now |
|---|---|
| The transport's count of wasted frames; the watchdog on relays, with its quarantine; racing on untrusted paths | The scheduler's delivery times |
| The switch's counts, and the hosts' probes, as two `Option`s in a dozen methods | One `LinkMonitor`, under one `HealthSource` |
| Changing spines in the transport; lifelines; the diagnosis of a failed call | Unchanged. They judge an uplink, an exit and whom an error names, and none of them moves traffic between NICs |
