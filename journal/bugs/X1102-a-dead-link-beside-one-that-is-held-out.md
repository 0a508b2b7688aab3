# X1102: A dead link is kept while its server's healthy one is held out

**State:** mended.

**How it showed.** A partition left both links of a server condemned as silent. 0.3 s after it had ended, one of them died. The server stayed on that one for 900 ms, until the other's hold-down was over,
and a step with a deadline of 1 s failed on every rank. It breaks D38.

**Cause.** A verdict said that a link lost everything until its hold-down was over, though it had long been working. So the two links looked alike and both were kept, and the death of one was no news.
Messages went to the dead link first, and only then by the other. In the record, where another server had lost its link on that other rail, steps still committed but took 190 ms each, and the fourth in the queue ran out of time.
The simulator shows the late reroute, 943 ms, but no failed step.

**Fix.** A link that was dead and has worked for 50 ms has *revived*: its verdict stands, but now gives its loss as 0.01% (at first 6%, which led to [X2601](X2601-a-revived-link-goes-gray.md)). The leaf, the host's lease and the prober all say so, since ranks believe the worst.
If it dies again, that is a fresh verdict, and it is left for its revived sibling, here in 57 ms. Links that revive together do so within the ranks' debounce, so none is left meanwhile.
A link revives once each time that it is out, so one that flaps still makes no stream of verdicts. If both links have died a second time within their hold-downs, they look alike again. [LK4](LK4-agents-keep-a-job-on-a-gray-link.md) has since lifted that.

**Test.** `lab/sim/tests/gray_links.rs`, `a_link_that_dies_in_its_hold_down_is_left_for_one_that_works`. `audit/check/run --seed 7411 --only fabric-unruly` held when it was run again, once.

**Cost.** Up to two more verdicts from each judge whenever a link has been dead. The 0.01% that an operator then sees is a rank among links, and no measurement. No more memory in a port.
