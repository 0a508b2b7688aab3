# NC11: Under the plugin, a full queue set off a long test, even of a link that an agent had taken out

**State:** mended.

**Found by.** CI, at `fef99e94`: `an_agents_verdict_is_obeyed_while_it_is_repeated` never saw the NIC left in 60 s.

**How it showed.** On a machine with a load of 70, the link carried megabytes after the verdict in 2 runs of 12, once for eight measurements in a row. A count of probes showed that they were the bytes. In another run six losses on a sound link were followed by 35,762 probes.
The whole 60 s was not seen again. A wrong guess was that the test's verdict had lapsed: that takes 2 s, and CI's five steps took 0.7.

**Cause.** A link was probed until its case closed, which takes 402 clean frames for each lost one. A full queue drops a burst of 49 at once, and the probes fill the queue again. Once their budget is spent, all links share 2,000 a second.
Payload would close the case sooner, but a link that an agent has taken out has none, and the plugin's judge did not know that it was out.

**Fix.** A test ends after 2,048 probes with no new loss. A rail is not probed at all while an agent or an operator keeps either of its ends out.

**Test.** In `crates/graywire/src/connections/links/tests.rs`, `a_queue_that_overflows_sets_off_one_short_test` and `a_link_that_an_agent_has_taken_out_carries_no_probes`. Without the fix they count 118 MB and 10 MB in 200 ms.

**Cost.** A link that the plugin and an agent both blame begins the plugin's hold-down only when the agent's verdict has ended. In virtual time 0.5% is left in 47 to 105 ms, over 12 seeds.
