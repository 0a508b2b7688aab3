# OE6: `drain` misses a job on a subinterface

**State:** partly mended. Some jobs in other network namespaces are still not seen.

**Found by.** The testing of the fixes for drains and `status`.

**How it showed.** A neighbour had only a macvlan of the NIC. `drain` succeeded, with 8 MB/s on the cable. Nor were jobs of other users or namespaces seen.

**Cause.** Interfaces were compared by name, and only the user's own jobs in one namespace were asked.

**Fix.** Each rank has a [nameplate](../free-cables.md#jobs-that-obey-no-drain-of-ours) for each interface, which names its cable. That shows jobs on a subinterface, other users' jobs, and those on a macvlan in a container whose processes are visible.
VLANs and ipvlans go by the same attribute as macvlans, but the kernel here has neither, so they were not run.
A drain in a container finds the host's jobs by asking the kernel which namespace each visible process is in, and matching that with the namespace of its own interface's parent.

**What is left.** A container's job is not seen if its processes are hidden, or if it has a VLAN, an ipvlan or a virtual function. Nor does a drain in a container see the host's jobs if their processes are hidden, as is usual.
To confirm no drain on a borrowed cable would close that, but then none could ever be confirmed in such a pod.
No namespace can name an interface of another without root's rights over both. A NIC that is under a bridge or a bond is not tied to that.

**Test.** `tools/cli/tests/network/cables.rs`: `a_macvlan_is_its_nics_cable`, `another_users_job_holds_a_cable_until_that_user_drains_it`, `a_containers_macvlan_holds_its_cable_and_no_other` and `a_drain_in_a_container_sees_the_hosts_job_on_its_cable_and_on_no_other`.

**Cost.** A descriptor for each interface of each rank. Any user can keep a cable from being called free, though the drain still binds. A container's job holds its cable until it ends, even if it has drained it.
