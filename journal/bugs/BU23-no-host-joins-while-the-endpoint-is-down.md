# BU23: No new host joins while the endpoint's host is down

**State:** mended.

**Found by.** A reading of the documents, on `7c2265bb`.

**How it showed.** They said so, and that only six launchers had been tried.

**Cause.** A newcomer knew one address.

**Fix.** Every address of the endpoint's name is tried, and the Kubernetes example names its whole Service. A new host may also name any running launcher's host. See [the agreement](../launchers-agreement.md) for 66 and 514 launchers.

**Test.** `test_a_new_host_joins_by_any_address_of_the_endpoint`, in `test_run_peers.py`.

**Cost.** A host that is given only a dead address, and that the run has never seen, has nobody to ask.
