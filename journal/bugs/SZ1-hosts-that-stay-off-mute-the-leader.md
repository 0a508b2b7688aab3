# SZ1: Hosts that stay off make the leader mute

**State:** mended.

**Found by.** The testing of size and shortage, on `7c2265bb`.

**How it showed.** Once two lost hosts' ARP entries had gone, the job stood still.

**Cause.** Each was sent the whole plan on nine addresses ten times a second, and those datagrams filled the one socket's buffer.

**Fix.** A silent launcher gets a small call once a second, from another socket.

**Test.** `test_hosts_that_stay_off_are_called_seldom_and_sent_no_plan`, in `test_run_peers.py`.

**Cost.** None is known.
