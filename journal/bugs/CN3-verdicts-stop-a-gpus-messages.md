# CN3: Two verdicts of light loss stop a GPU's messages

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68, D284. **3 of 3; control 0 of 2.**

- **Trigger.** `GRAYWIRE_GPU_DIRECT`, two rails. One host's agent holds rail 0 to lose 0.5%, and the other's rail 1. No packet is dropped, yet the job fails at the deadline. Unlike BU24, every queue pair works.
- **Cause.** `connections/session.rs:169-172` excludes both rails, and `rdma/src/rendezvous/peer.rs:127,145` has no last resort.
- **Fix.** If all rails are excluded, use the least faulty.

**Test.** `audit/repros/connectors/CN3-verdicts-stop-a-gpus-messages.py`.
