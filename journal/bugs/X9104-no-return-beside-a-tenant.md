# X9104: Hosts alone do not take a mended link back while a tenant keeps it full

**State:** open.

**Found by.** A developer, who ran the repro of [X9101](X9101-a-peers-pause-beside-a-queue.md) with real ranks.

**How it showed.** A link that had been left as silent, beside a tenant that kept 120 ms queued, was still out after 40 s. Its hold-down was 1 s.
In the simulator a link that was dead for 0.6 s beside such a tenant was out until the job ended 13 s later, or until 0.2 s after the tenant had stopped. With a queue of 18 ms it returned after 8.5 s. It is so on `1ed237b6` too.

**Cause.** A link must pass a test of its loss in each direction before it returns. Probes that meet a full queue do not count, so that test does not end. This was read from the code, and not traced.

**Fix.** None has been tried. To waive the test would bring back a gray link that hosts [cannot find again](A9-hosts-alone-are-late.md) beside that tenant.

**Test.** `lab/sim/tests/hosts_alone.rs`: `known_issue_a_mended_link_stays_out_while_a_tenant_fills_it`.

**Cost.** None.
