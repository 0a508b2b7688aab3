# Z2902: Probes starve a job on hosts that take 300 us over a packet

**State:** mended.

**How it showed.** Four simulated servers of eight ranks took 1,088 ms for a step that takes 28.5 with no detector, and their first step failed.

**Cause.** Each alarm for a dead link asked four reflectors twice, which on eight NICs is 150 ms of such a kernel's time, and so raised the next alarm. Probes did yield to a delay that all of a server's NICs meet.
But while a call was open they put five sixths of it down to payload, however little there was, and the NICs could tell each other of no more than 255 ms.

**Fix.** A delay is put down to payload only if enough frames have moved. Otherwise rounds go once in twice that delay, and so do a silence's. While answers are slow, a silence asks one reflector a round.
The step takes 29.1 ms. At 400 us later steps are as quick as they can be, but the first still fails. [The figures](../one-detector.md#slow-hosts).

**Test.** `lab/sim/tests/scale.rs`: `probes_do_not_starve_a_job_whose_hosts_take_300_us_over_a_packet`.
