# AE3: A bad cable that is moved to another port is muted by its old LLDP entry

**State:** mended.

**Found by.** The testing of the agents, just after the fix of [KN21](KN21-forged-lldp-and-the-agents-key.md), which caused it.

**How it showed.** For over a minute, no job was told of the new port's verdict.

**Cause.** The switch listed the old port's neighbour until its time to live ran out, so two ports claimed the NIC.

**Fix.** A port that has received no frame for 20 s has no claim by LLDP. A host's agent sends several a second.

**Test.** `crates/gnmi/tests/rack/main.rs`: `a_port_that_receives_nothing_loses_its_claim_to_a_neighbour`.

**Cost.** A link that carries nothing at all has no protection from a forger.
