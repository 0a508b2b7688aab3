# X8310: A rank's own attribute may still become a peer's

**State:** partly mended. It remains where only one rank keeps its state, or if the module's buffers have changed too.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module with a buffer had an offset that began as -1, and that its first forward pass derived from the rank. A replacement trained with its peer's, and the weights differed with no error. Before attributes were handed over, they were right.

**Cause.** `Attributes._may_go` takes an attribute for one that is made on first use only if it began as `None`, empty or absent. Any other goes with the module's buffers or, if only one rank keeps its state, with its parameters.

**Why it is open.** A table's length differs by rank too, and must go with its table ([X7203](X7203-a-survivors-own-cache-is-replaced.md)). Where the ranks that keep their state differ, attributes now go only if the module's buffers have changed as well, which mends the case above for three ranks or more. With one such rank, nothing tells this attribute from a counter. Set such an attribute before `train`, or let it begin as `None`.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_ranks_own_attribute_beside_a_buffer_stays_its_own`, which is expected to fail with two ranks.
