# KN21: Forged LLDP, or the agents' key, takes another host's link out

**State:** partly mended. Forged LLDP is refused where one watcher sees both ports. The key is open.

**Found by.** A reading of the documents.

**Cause.** LLDP is not authenticated, and all agents have one key.

**Fix.** A watcher tells no host of a verdict on a port whose neighbour is known only by LLDP, if another port claims the same NIC, by the port map or in the latest sample. It logs both ports.
To compare the announcements would not do, since a NIC has several names and a host several addresses. The host's agent resolves them, and its ticket tells one NIC from another.

**What is left.**

- A forger can mute the gNMI verdicts on its victim's link, as it always could its own. The hosts' detector is not affected.
- A watcher that does not see the victim's own port has nothing to set against the forgery. A port map settles both.
- For up to one sample after the victim's agent restarts, the two ports' tickets differ.
- Whoever has the key can submit a verdict on any link, from any machine. That is how `agent submit` is documented, and a shared secret cannot tell its holders apart. To mend it takes a key pair for each machine and a way to hand them out. That was not attempted.
- Whoever is on a link can add frames to hide its loss. Hardware counters cannot tell those from the sender's.

**Test.** `python/tests/test_gnmi.py`: `test_a_host_that_announces_anothers_nic_does_not_take_its_link_out`. `tools/cli/tests/agent/strangers.rs`: `known_issue_any_host_with_the_key_can_take_anothers_link_out`.

**Cost.** After a cable is moved, its new port's verdict may wait [up to 20 s](AE3-a-moved-cable-is-muted.md).
