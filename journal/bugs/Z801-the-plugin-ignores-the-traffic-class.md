# Z801: The plugin ignores NCCL's traffic class

**State:** mended.

**How it showed.** A communicator was given a `trafficClass`, and its packets left with class 0. So they missed the queues that the fabric keeps for that class.

**Cause.** The plugin read nothing of the configuration that NCCL gives to `init`, or in version 10 to `connect`. All connections to one peer also shared one session and its sockets.

**Fix.** A session is for one peer and one class. The sender's greeting names the class, so acknowledgements have it too.

**Test.** `python/tests/test_nccl_plugin.py`, `test_each_communicators_packets_have_its_traffic_class`.
