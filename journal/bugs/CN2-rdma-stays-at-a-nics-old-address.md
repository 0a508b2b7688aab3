# CN2: The plugin's RDMA stays at a NIC's old address

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** Under the plugin, a NIC that got another address never carried RDMA again. With `GRAYWIRE_GPU_DIRECT`, the other rail's death then ended the job.

**Cause.** The plugin moved its sockets, and did not tell the RDMA NIC, which went on looking for the old address's GID.

**Fix.** It tells the NIC, as the library does. It also looks at the addresses once as its thread starts, since one may have changed before there were notices.

**Test.** `scripts/test-rdma the_plugin_follows_a_nic_to_another_address`, which is in the short set.

**Cost.** None.
