# S13: Under libfabric, one message from a stranger kills a rank

**State:** partly mended. It is open under `verbs`, which has never been run, and for a stranger whom a rank dials.

**How it showed.** 243 bytes on a new connection gave SIGSEGV inside libfabric, and forty unfinished messages failed every step.

**Cause.** The provider accepts anyone and parses their bytes before any tag is checked.

**Fix.** The kernel signs the provider's connections under the job's key (`TCP_MD5SIG`), so nothing else reaches it. libfabric has no call
for that, so its listener and its attempts to connect are found among the process's descriptors, and each attempt is signed and begun again.
A filter of the roster's addresses would have been simpler, but admits other users of the job's machines, and anyone on the path. A provider
with no TCP listener gets a warning.

**What is left.** An attempt can be signed only while it waits for an answer. A stranger who listens on a dead rank's port, or who answers
on the path, completes it unsigned, and the provider then talks to it. Closing such connections when they are found would not do: the provider
dials again by itself, and may finish between two scans. It takes a way to sign a socket before libfabric connects it.

**Test.** `crates/ofi/tests/contract.rs`: `an_endpoint_that_requires_a_secret_takes_connections_only_from_its_holders`.
`tools/cli/tests/network/strangers.rs`: `no_user_of_any_machine_reaches_libfabric_s_listener`.
In the first file, `signed_endpoints_of_many_threads_reach_one_peer_over_either_family`, and for what is left
`known_issue_a_stranger_who_takes_a_dead_peers_port_is_spoken_to`.

**Cost.** The kernel hashes every segment: 32 MiB between two ranks on loopback fell from 0.40 to 0.57 GB/s, to 0.19 (two runs each, on a shared machine).
It needs a kernel that can sign, and no address translation. `GRAYWIRE_AUTHENTICATE_DATA=false` turns it off.
