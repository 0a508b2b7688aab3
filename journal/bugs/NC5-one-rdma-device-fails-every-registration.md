# NC5: One failed RDMA device fails every registration

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** By reading: NCCL registers buffers whenever it first connects, even in mid-job, and takes an error as fatal.

**Cause.** A buffer was registered with every NIC, and any refusal was returned.

**Fix.** A device that refuses is left out for that buffer, and the log says so. Only a refusal by all is an error. A device that no longer answers is opened again for the next queue pair, and each buffer is registered with it when it is next used.

**Test.** `the_plugin_goes_on_when_one_device_refuses_a_buffer` and `the_plugin_opens_a_device_again_after_its_reset`, in `lab/rdma/tests/plugin.sh`. The reset is a stand-in's, `lab/rdma/reset.c`.

**Cost.** A query of the port for each new queue pair.
