# CN10: A forked child keeps libfabric's ports

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D33, D70. **4 of 4; control 0 of 4.** UDP held.

- **Trigger.** That same range, and a child such as a loader's worker. After `close`, the next `init` finds no free port.
- **Cause.** The provider's sockets are not `Unshared`, nor is the copy of its listener in `ofi/src/signing.rs:42`.
- **Fix.** Shut the listener down when the endpoint closes, and close both copies in a child.

**Test.** `audit/repros/connectors/CN10-a-forked-child-keeps-libfabrics-ports.py`.
