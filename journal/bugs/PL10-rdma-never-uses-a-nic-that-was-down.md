# PL10: Over RDMA, the plugin never uses a NIC that was down at the start

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The NIC was mended and logged as fit, but carried no RDMA.

**Cause.** Its device was opened only for its first queue pair. But buffers had no key for a device that was not open, and a rail with no key got no queue pair.

**Fix.** The NIC's thread looks for a missing device twice a second. That also covers one that was not back at once after a reset.

**Test.** `the_plugin_opens_a_device_that_was_down` in `lab/rdma/tests/plugin.sh`.

**Cost.** None while every device is open.
