# S13: Under libfabric, one message from a stranger kills a rank

**State:** mended. That is for providers that use TCP; `verbs` has never been run, and is still open.

**How it showed.** 243 bytes on a new connection gave SIGSEGV inside libfabric, and forty unfinished messages failed every step.

**Cause.** The provider accepts anyone and parses their bytes before any tag is checked.

**Fix.** The kernel signs the provider's connections under the job's key (`TCP_MD5SIG`), so nothing else reaches it. libfabric has no call
for that, so its listener and its attempts to connect are found among the process's descriptors, and each attempt is signed and begun again.
A filter of the roster's addresses would have been simpler, but admits other users of the job's machines, and anyone on the path. A provider
with no TCP listener gets a warning.

**Test.** `crates/ofi/tests/contract.rs`: `an_endpoint_that_requires_a_secret_takes_connections_only_from_its_holders`.
`tools/cli/tests/network/strangers.rs`: `no_user_of_any_machine_reaches_libfabric_s_listener`.

**Cost.** The kernel hashes every segment: 32 MiB between two ranks on loopback fell from 0.40 to 0.57 GB/s, to 0.19 (two runs each, on a shared machine).
It needs a kernel that can sign, and no address translation. `GRAYWIRE_AUTHENTICATE_DATA=false` turns it off.
