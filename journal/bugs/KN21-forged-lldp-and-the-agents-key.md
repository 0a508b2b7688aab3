# KN21: Forged LLDP, or the agents' key, takes another host's link out

**State:** open. No fix has been tried, and no test shows it.

**Found by.** A reading of the documents.

**Cause.** LLDP is not authenticated, and all agents have one key.

**Options.** A watcher could refuse a neighbour that two ports claim. A key for each host would need a way to hand them out.
