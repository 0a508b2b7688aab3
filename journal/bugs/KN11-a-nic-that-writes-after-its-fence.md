# KN11: RDMA trusts a NIC not to write after its queue pair is destroyed

**State:** open. It needs hardware, and none has shown it.

**Found by.** A reading of the documents.

**Cause.** Memory is reused after that fence. Only `doctor` tests whether a NIC keeps it.

**Options.** The memory could also be deregistered, or never be reused. The first trusts the NIC as much, and the second has no bound.

**Test.** `scripts/planted-bugs fence-missing` shows what such a NIC would do.
