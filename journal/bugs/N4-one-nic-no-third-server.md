# N4: With one NIC a server, no third server is ever tried

**State:** mended.

**How it showed.** Two servers were cut from each other, and both reached a third. The step failed.

**Cause.** The router reviewed its paths only if some server had two NICs, so no search began.

**Fix.** It reviews them whenever the job has more than two NICs in all. With one NIC a server, a search begins after a second of silence, or 16 ms a server if that is more. After the usual 50 ms, 512 ranks on three cores took each other for cut, and sent five to nine times the datagrams.

**Test.** `crates/multipath/tests/last_resorts.rs`: `servers_of_one_nic_reach_each_other_through_a_third`. The two tests that expect a cut to be named now cut the forwarders too.

**Cost.** A cut costs such a job that long, once: over a minute at 4,096 servers. Its ranks wake once a timer's granularity while they have messages in flight, and send checks through other servers to a peer that is paused.
