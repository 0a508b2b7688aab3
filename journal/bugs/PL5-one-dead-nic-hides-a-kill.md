# PL5: One dead NIC hides a peer's kill until the deadline

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With all NICs in one subnet and the first dead, or after the only rail of the start had died, a killed peer was an error only at the deadline.

**Cause.** Lifelines were bound to no address, so in one subnet both left by one NIC. They were made only on a greeting, and never again.

**Fix.** Each line is bound to its rail's address. Twice a second every session sees to it that it has connected lines on two rails that work, whatever took the old ones. Tries that fail back off to 32 s.

**Test.** `in_one_subnet_each_lifeline_leaves_by_its_own_rails_address` and `a_kill_is_noticed_after_the_only_rails_of_the_start_have_died`, in `tools/cli/tests/network/nccl/stalls.rs`.

**Cost.** Where TCP is blocked, each session tries again every 32 s.
