# X8310: A rank's own attribute may still become a peer's

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fixes of [X7201](X7201-a-rollback-leaves-its-flag-behind.md) and of what followed it.

**How it showed.** A module with a buffer had an offset that began as -1, and that its first forward pass derived from the rank. A replacement trained with its peer's, and the weights differed with no error. Before attributes were handed over, they were right.

**Cause.** A hand-over guessed, from the survivors alone, whether an attribute was alike on all ranks or each rank's own. With one survivor nothing tells the two apart.

**Fix.** Nothing is guessed: the ranks record their attributes with each other while all are alive, and a replacement gets those of its own rank. [The journal](../pytorch.md#a-ranks-own-attributes) has the rule. It takes the place of the hand-over's rules in [X7201](X7201-a-rollback-leaves-its-flag-behind.md), X8301, X8305 and X8308, whose tests remain.

**Test.** `python/tests/test_train_record.py`, `test_a_ranks_own_attribute_beside_a_buffer_stays_its_own`. `test_train_random.py` draws models and faults at random.

**Cost.** Time: two more small collectives in each step, or six if the ranks' attributes differ, and two passes over all attributes and buffers. With 150 tiny layers on a busy machine a step took about 70 ms, where it took 30 to 50; with one layer, 5 ms for 1. A tester measured 71 ms becoming 173 with 300 layers, and 42 becoming 231 with 16 MB of activations kept in attributes (X9504). Memory: one more copy of large buffers and attributes, and up to 64 MiB for the record.
All ranks now meet before and after the update, so a blocking send in `backward` or `after_step` cannot wait for a receive in the other. Availability: [X8702](X8702-what-is-lost-with-a-rank.md).
