# NC2: NCCL is shown one device with no place, and plans for that

**State:** mended.

**Found by.** Reading the plugin against NCCL's source.

**How it showed.** For eight GPUs and eight NICs, every ring entered by the first four GPUs, at 20 GB/s where GPUDirect allows 48.

**Cause.** All the NICs were one device with no PCI path, which NCCL attaches to the first processor.

**Fix.** [A device for each NIC](../a-device-for-each-nic.md).

**Test.** `test_nccl_plans_as_for_its_own_transport_even_with_a_nic_down` in `python/tests/test_real_nccl.py`.

**Cost.** `GRAYWIRE_GPU_DIRECT` needs `NCCL_PROTO=^LL128` on most servers.
