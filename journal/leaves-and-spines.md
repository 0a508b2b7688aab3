# Failover on Linux leaves and spines

The brief's promises had been shown on the emulated fabric, and for agents on one bridge. `benchmarks/fabric/measure.py` measures them on routed leaves and spines of network namespaces, which run FRR.
The rig is `python/checks/fabric`.

## How it judges

- **By the wire.** Every cable passes through one namespace, where nftables counts payload and drops single frames. The counters are read every 5 ms. A way has been left once no payload enters it for 0.4 s.
- **A lull can flatter that,** so the verdict's time counts if it is later. An idle link is timed by the verdict of its own server alone.
- **A way that never carried payload is an error.** With one leaf on each rail no uplink carries any, and an earlier rig passed them all.
- **Late verdicts and false ones are added up** against the 1 in 100.
- **Each job strikes a link once,** and then all start afresh, so that no hold-down has grown.
- **It says how busy its cores were.** Near 100% a step's cost says nothing about links. All agents share one kernel, so each frame runs every agent's tracepoints, and a sender pays for the wire. A port's cost is
  therefore measured apart, on plain veth pairs between two agents (`ports`).
