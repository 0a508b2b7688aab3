# S13: Under libfabric, one message from a stranger kills a rank

**State:** mended. A provider that cannot be closed, as `verbs` cannot, is refused unless it is declared trusted.

**How it showed.** 243 bytes on a new connection gave SIGSEGV inside libfabric, and forty unfinished messages failed every step.

**Cause.** The provider accepts anyone and parses their bytes before any tag is checked.

**Fix.** The kernel signs the provider's connections under the job's key (`TCP_MD5SIG`), so nothing else reaches it. libfabric has no call
for that, so its listener is found among the process's descriptors, and its calls of `connect` are redirected (`ofi/src/imports.rs`), to sign each socket before its first segment.
A filter of the roster's addresses would have been simpler, but admits other users of the job's machines, and anyone on the path. A provider
with no TCP listener is refused, since nothing outside it can see its connections, unless its name is followed by `,trusted`. That was tried by hiding `tcp`'s listener: `verbs` has never been run.

At first the attempts to connect were found among the descriptors too, signed and begun again. But a stranger on a dead rank's port, or on the path, answered before that, and the provider
then talked to it. Closing such connections would not do, as the provider dials again by itself.

The redirection at first replaced any other, so a second copy of this library in the process would have left the first's connections unsigned. Each now passes the call on
(`signing.rs`: `whoever_redirected_connect_before_is_still_called`). The code that holds the library must never be unloaded, and neither Python's module nor the plugin is.

**Test.** `crates/ofi/tests/contract.rs`: `an_endpoint_that_requires_a_secret_takes_connections_only_from_its_holders`, `a_stranger_who_takes_a_dead_peers_port_is_not_spoken_to` and
`signed_endpoints_of_many_threads_reach_one_peer_over_either_family`. `tools/cli/tests/network/strangers.rs`: `no_user_of_any_machine_reaches_libfabric_s_listener`, and the one after it.

**Cost.** The kernel hashes every segment: 32 MiB between two ranks on loopback fell from 0.40 to 0.57 GB/s, to 0.19 (two runs each, on a shared machine).
It needs a kernel that can sign, and no address translation. `GRAYWIRE_AUTHENTICATE_DATA=false` turns it off. A provider that connects from a thread of its own is not signed, and so reaches no peer.
