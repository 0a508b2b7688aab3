# G14: `doctor` gives no report if a NIC has lost its address

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A NIC had lost its address. `doctor` exited with 2 there, and the others said that it "did not arrive".

**Cause.** It required an address of every interface, which a job does not.

**Fix.** Such a NIC is reported, and its paths are skipped.

**Test.** `tools/cli/tests/network/doctor.rs`, `it_names_a_nic_that_has_lost_its_address`.

**Cost.** None.
