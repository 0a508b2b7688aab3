# X401: The plugin takes a message that is longer than it advertises, and misreports its size

**State:** mended.

**How it showed.** `test` gave a size of 5 for 4 GiB + 5.

**Cause.** The size is an `int`, and nothing kept to the limit of 1 GiB in the properties.

**Fix.** `isend` refuses a longer message as invalid usage, and a receive uses no more of its buffer.

**Test.** `crates/nccl/src/abi.rs`: `a_message_that_is_longer_than_the_properties_allow_is_refused`.

**Cost.** None.
