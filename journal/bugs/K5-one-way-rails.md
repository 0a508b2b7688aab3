# K5: Two servers whose ways out and in are on different rails have no path

**State:** open.

**How it showed.** One server's first NIC could not send, and its second could not receive. Each direction had a clean rail, and every all-reduce failed at its deadline.

**Cause.** A transport flow is acknowledged on the pair of NICs that it uses, and a check is answered only so.

**Fix.** None has been tried. The multipath layer's receipts would not do, since a flow with no acknowledgements stops after one window. The transport's own acknowledgements must be able to leave by another NIC.

**Test.** `crates/multipath/tests/last_resorts.rs`: `known_issue_ways_out_and_in_on_different_rails_are_no_path`, which is expected to fail.

**Cost.** None yet.
