# X1901: Agents missed an idle gray link for 600 ms

**State:** mended. A cause with just these signs was reproduced, but the one run that showed it kept no proof that it was the same.

**How it showed.** In `agent-onsets` of `audit/check/run --seed 190417`, an idle link lost 0.5% towards its host for 600 ms. No agent gave a verdict, and payload entered it once the job went on.
The agents of all four hosts stopped colouring on all twelve ports, and later began again, though no core stalled. Other trials and CI were making and removing networks on the same kernel.

**Cause.** Each round asked rtnetlink for the interface's counters. That waits for the kernel's RTNL lock, of which all namespaces share one. With the lock held for 0.7 s (by an `ethtool` call whose
buffer was behind a `userfaultfd`), an agent stood in `rtnetlink_rcv_msg` and sent no probe for 689 ms, and its colours lapsed as in the trial. A NIC's reset or a container's exit can hold it too.

**Fix.** Counters are read from sysfs, which takes no such lock (`linux/counters.rs`), and interfaces and addresses are listed on another thread (`linux/survey.rs`). With the lock held as before, probes then paused for 5 ms at most. An agent in a namespace that has no sysfs, as
`nsenter` leaves it, mounts one for itself, and asks rtnetlink only if it may not. Any agent also waits for the lock when one of its own ports comes, goes or changes.

**Test.** `tools/cli/tests/agent/verdicts.rs`: `an_idle_link_is_judged_while_rtnetlink_does_not_answer`.

**Cost.** Seven descriptors a port, and seven reads for one request. A lost carrier is seen up to a tick, 8 ms, later.
