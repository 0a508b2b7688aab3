# OE6: `drain` misses a job on a subinterface

**State:** partly mended. A few kinds of container are neither seen nor suspected.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** A neighbour had only a macvlan of the NIC. `drain` succeeded, with 8 MB/s on the cable. Nor were jobs of other users or namespaces seen.

**Cause.** Interfaces were compared by name, and only the user's own jobs in one namespace were asked.

**Fix.** Each rank has a [nameplate](../free-cables.md#jobs-that-obey-no-drain-of-ours) for each interface, which names its cable. That shows jobs on a subinterface, other users' jobs, and those on a macvlan in a container whose processes are visible.
VLANs and ipvlans go by the same attribute as macvlans, but the kernel here has neither, so they were not run.
A drain in a container finds the host's jobs by asking the kernel which namespace each visible process is in, and matching that with the namespace of its own interface's parent.

A container's interface that has its NIC's own address, as a VLAN or an ipvlan has, is tied to that NIC. A container on a veth holds all its host's other cables, since the host may forward by any.

Where a rank [cannot look](../free-cables.md#where-it-cannot-know), `drain` says that the cable is not known to be free, and fails. The order still binds.

**What is left.** Nothing shows a VLAN, an ipvlan or a forwarded container to a job that cannot see that container's processes. A container that sees its host does not see its siblings' jobs.
A container's veth says nothing of the cable beyond it. A NIC that is under a bridge or a bond is not tied to that. Virtual functions were tried only on a copy of sysfs's layout.

**Test.** `tools/cli/tests/network/cables.rs`: `a_macvlan_is_its_nics_cable`, `another_users_job_holds_a_cable_until_that_user_drains_it`, `a_containers_macvlan_holds_its_cable_and_no_other` and `a_drain_in_a_container_sees_the_hosts_job_on_its_cable_and_on_no_other`. All of `containers.rs` beside it.

**Cost.** A descriptor for each interface of each rank. Any user can keep a cable from being called free, though the drain still binds. A container's job holds its cable until it ends, even if it has drained it.
No drain is confirmed on a NIC with virtual functions, or on a borrowed one in a container that cannot see its host.
