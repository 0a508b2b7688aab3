# X7203: A survivor takes a peer's table, but not its length

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** A rank whose rotary table had grown took a peer's short one. Its attribute still gave the greater length, so its next forward pass raised.

**Cause.** Buffers were handed over without the plain attributes that describe them.

**Fix.** They go together, as [X7201](X7201-a-rollback-leaves-its-flag-behind.md) says.

**Test.** `python/tests/test_train_attributes.py`, `test_a_survivor_takes_a_tables_length_with_the_table`.

**Cost.** As for X7201.
