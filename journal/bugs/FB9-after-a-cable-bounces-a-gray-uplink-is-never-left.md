# FB9: After a cable bounces, a gray uplink is never left

**State:** open.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** A far leaf's cable was pulled for 4 s and put back. Later an uplink lost 10%, and that leaf went on sending only by it. The agents of c39960d5 left it.

**Cause.** After the bounce FRR 8.4 has both ways, but the kernel's next-hop group lacks one, with or without agents. The agent sees only the kernel, and so takes the gray way for the last. Hiding a port had made zebra install another group.

**Fix.** None. The agent would have to ask zebra for its next hops: to add one from memory could part two leaves. In the tester's one run, `no zebra nexthop kernel enable` prevented it.

**Test.** `python/tests/test_fabric_second_faults.py`: the expected failure `test_known_issue_a_gray_uplink_is_left_though_the_kernel_lacks_a_way_that_frr_has`.

**Cost.** The leaf does as it would with routing alone.
