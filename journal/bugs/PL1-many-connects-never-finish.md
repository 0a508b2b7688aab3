# PL1: Many connects at once never finish

**State:** partly mended. The 768 connects take 1 s. With 511 real peers on two cores, the 4,088 take 20 s or over 40, and healthy links are named.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Of 768 connects from one process, between 46 and 146 finished, and then none for 40 s.

**Cause.** A turn read one greeting from each NIC, but repeated every proposal, with a `getifaddrs` for each. Behind that, each session repeated its first frames and searched for paths as if it were its process's only one.

**Fix.** A turn reads the greeters until they are empty. Only 32 rounds of greetings await answers at a time, and rounds back off. The interfaces are cached. Sessions' keep-alives, repeats and searches slow with their number: see [the design](../plugin-crowds.md).

**Test.** `thousands_of_connects_at_once_all_finish` in `connections/driver/proposals.rs` makes the 4,088 sessions of 511 peers on 8 devices, to four nodes.
What is left is expected to fail in `audit/repros/plugin/PL1-connects-to-511-peers-take-over-a-minute.py`. In one run of a debug build, with the peers on two cores, 1,706 connects had finished after 60 s, and no link was named.

**Cost.** A peer that was deaf for some seconds is greeted up to 0.8 s later. With 4,088 sessions a search for a path across rails begins after 4 s, and a silent peer is an error up to 30 s before the default deadline.
