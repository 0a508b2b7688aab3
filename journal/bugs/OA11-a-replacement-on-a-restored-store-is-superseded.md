# OA11: A replacement that reaches a restored store first is `Superseded`

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure; the job stands until the rank is started once more.** B9, D226, D78. Back the store up, and replace rank 1. It dies again, and the store is restored from that one backup. If the survivors reach the store 3 s after the new replacement (cut or paused), it gets `Superseded` though no other process holds its rank. The manual says to exit then. So too with `etcdctl snapshot restore` (seen once). With no delay it held, 5 of 5.
X6209 takes two backups. This is a side effect of X1401's fix, which is marked mended and does not list it as a cost.

*Cause.* `crates/graywire/src/driver/place.rs:98` takes the first incarnation that the old disk has free, which was the dead predecessor's. Its only guard is a short sleep for the refill (line 109). Two with one incarnation are both superseded (`crates/engine/src/config.rs:20`).
*Fix.* A process that meets its double before its first join claims a later incarnation and joins again. Or X6209's incarnations by time.

**Test.** `audit/repros/operator/OA11-a-replacement-on-a-restored-store-is-superseded.py`.
