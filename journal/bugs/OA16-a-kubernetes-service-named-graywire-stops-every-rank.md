# OA16: A Kubernetes service named `graywire` stops every rank's `init`

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

Lost job; D60. The script sets the variables; no cluster ran. *Cause.* `crates/settings/src/variables.rs:128` takes `GRAYWIRE_PORT` for a slip, though its comment means to allow it. *Fix.* Ignore a value that begins with `tcp://` or `udp://`.

**Test.** `audit/repros/operator/OA16-a-kubernetes-service-named-graywire-stops-every-rank.py`.
