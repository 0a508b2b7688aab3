# CA2, CA3: Two PyTorch groups of one name share a communicator

**State:** mended.

**Found by.** The testing of PyTorch's groups.

**How it showed.** Two unnamed splits summed each other's tensors. On PyTorch 2.8, a group that was made again with `use_local_synchronization` got its predecessor's messages.

**Cause.** PyTorch's name was taken to be unique.

**Fix.** The name also says how many such groups the parent has made.

**Test.** `python/tests/test_errors.py`, `test_a_group_that_has_an_earlier_ones_name_has_none_of_its_messages`.

**Cost.** A replacement must make such a group as often as its predecessor did, as with PyTorch's other names. The count takes about 100 bytes a group.
