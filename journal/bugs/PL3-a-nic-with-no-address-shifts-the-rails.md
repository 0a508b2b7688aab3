# PL3: Under the plugin, a NIC with no address shifts the rails

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** `NCCL_SOCKET_IFNAME` chose the NICs, and one was down with no address at the start. The rest were paired with the wrong rails, three healthy links were called dead, and one NIC took all payload, even after the repair. `NCCL_IB_HCA` did the same. With `GRAYWIRE_INTERFACES` the NIC kept its place.

**Cause.** An interface with no address is no candidate in `crates/net/src/interface.rs`, and `crates/nccl/src/choice.rs` drops it under an exclusion. NICs are then paired by their places in lists of different lengths.

**Fix.** None has been tried yet. Every interface that the filter admits could keep its place, or NICs could be paired by subnet.

**Test.** Expected to fail: `audit/repros/plugin/PL3-a-nic-with-no-address-shifts-the-rails.py`.
