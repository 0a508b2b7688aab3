# X1001: Hosts alone leave a link that loses nearly everything late, or never

**State:** partly mended. It is in time on the model. With real ranks on busy cores it is now left, but may be late.

**How it showed.** With real ranks, a link that lost 90% one way was still in service after 600 ms. On the model, at 200 Mbit/s, 90% took up to 625 ms and 97% mostly over 1.5 s, among three servers or four. 50% took at most 164 ms.

**Cause.** It fell between the two tests. Any echo ended a silence, so the link was not dead. A loss counts only between two echoes of one train, and after so heavy a loss trains are of 8, as on a congested path. At 97%, 2% of them have two echoes.

**Fix.** An echo is sparse if fewer than 20 of the last 32 probes had one. Sparse echoes no longer end a silence, as long as one in 17 met empty queues, which a tenant's full queue never allows. The silence's single probes then go to that reflector,
so a sound link's echoes are dense within a millisecond. Such a link is reported as silent. At first half of the echoes had to have met empty queues, and 6 of 16 were dense. That held on the model, but real processes wait too often, and at 90% chance ended most silences.

The wait for echoes also allowed for the longest recent queue, which was the job's own and had long drained. So did the alarm. Neither does now while sparse echoes meet empty queues. With the first change alone, busy links that lost 60 to 97% in 24 simulated jobs of three servers took 193 ms at worst, where they had taken 319.

**What is left.** In the check's `direct-three`, 90% has taken from under 175 to 486 ms. Among three hosts the silence must last for two graces, and it begins only with an echo that met empty queues, which few do on busy cores.

**Test.** `crates/probe/tests/blame.rs`: `a_link_that_loses_nearly_everything_is_left_in_time`, from 70 to 99.5%, `the_first_echoes_after_the_reflectors_outage_take_no_link_out` and `known_issue_on_busy_cores_a_link_that_loses_nearly_everything_is_late`.
`lab/sim/tests/hosts_alone.rs`: `the_jobs_old_queues_do_not_hold_up_the_verdict_on_a_link_that_loses_nearly_everything`.

**Cost.** It first took a link that reorders for silent ([X3501](X3501-reordering-passes-for-silence.md)).
