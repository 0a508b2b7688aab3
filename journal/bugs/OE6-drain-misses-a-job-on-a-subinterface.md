# OE6: `drain` misses a job on a subinterface

**State:** open.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** A neighbour had only a macvlan of the NIC. `drain` succeeded, with 8 MB/s on the cable.

**Cause.** Interfaces are compared by name.

**Fix.** None has been tried. `IFLA_LINK` gives the parent.

**Test.** `audit/repros/operator/OE6-drain-misses-a-job-on-a-subinterface.py`.
