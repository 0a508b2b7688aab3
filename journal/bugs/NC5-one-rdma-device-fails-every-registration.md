# NC5: One failed RDMA device fails every registration

**State:** partly mended. A device that has been reset is not opened again.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** By reading: NCCL registers buffers whenever it first connects, even in mid-job, and takes an error as fatal.

**Cause.** A buffer was registered with every NIC, and any refusal was returned.

**Fix.** A device that refuses is left out for that buffer, and the log says so. Only a refusal by all is an error.

**Test.** `the_plugin_goes_on_when_one_device_refuses_a_buffer` in `lab/rdma/tests/plugin.sh`.

**Cost.** None.
