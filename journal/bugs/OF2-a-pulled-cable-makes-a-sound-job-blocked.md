# OF2: A pulled cable makes a sound job BLOCKED

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** Each rank named one NIC, and steps took 4 s. Once a NIC was drained and pulled, 10 of 12 answers called healthy ranks silent.

**Cause.** A rank was asked only at its own addresses, and was excused only by a call that ended within the survey.

**Fix.** While any link is out of service, a rank that does not answer is asked through another of its server.

**Test.** `tools/cli/tests/network/cables.rs`: `a_ranks_only_link_is_drained_by_its_name_when_it_is_dead`.

**Cost.** `status` takes up to 0.4 s longer beside a paused rank and a faulty link.
