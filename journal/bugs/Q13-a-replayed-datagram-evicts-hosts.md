# Q13: A replayed datagram evicts hosts

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** A host with no key resent one of the leader's datagrams. All launchers exited with 1, after 13 steps in 25 s.

**Cause.** Addresses, clocks and claims were taken from a message before its freshness was checked.

**Fix.** A message counts only if it echoes its receiver's name and a recent time, and has a higher serial number than the last. Any other is answered once and changes nothing. A closed port is believed only if the kernel quotes a datagram that was sent there, and the launcher then stays unheard for two periods. The same flood left 224 steps in one job.

**Test.** `test_recorded_messages_change_nothing`, in `test_run_peers.py`. `test_a_closed_port_is_believed_only_of_a_datagram_that_was_sent`, in `test_run_networks.py`.

**Cost.** A killed launcher's place is taken after 0.4 to 0.8 s.
