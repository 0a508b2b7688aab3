# F4: Under `ulimit -f`, ranks with workers cannot meet their neighbours

**State:** open.

**Found by.** The testing of the data path, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Class.** Needless failure, which names a healthy rank.

**Promise.** D257: under `ulimit -f`, calls still work.

**Trigger.** A limit below about 256 KiB × NICs × threads, with several ranks a host. By that sum, eight NICs and eight threads need 16 MiB. The script has 6 MiB, four NICs and four ranks a host. Either `init` times out and points to firewalls, or the first call waits out its deadline: "step 0 failed: rank 7 stopped answering". Such limits are rare.

**How often.** 3 of 3. **Control:** 0 of 2 with one thread. The release holds.

**Cause.** Each socket takes four receive slots of 64 KiB from the shared file as the rank starts (`crates/net/src/socket.rs:426`). Only a sixteenth of the file is spared for rings (`crates/shm/src/heap.rs:230`), and each neighbour now needs 20 KB *for each thread* (`crates/watch/src/neighbours.rs:144`). The greeting fails with `ENOMEM`, which is taken for a passing shortage.

**Fix.** Reserve every neighbour's rings before any block, and reuse an exited neighbour's.

**Elsewhere.** Rings are never freed. So once a limited heap is full, each replacement of a neighbour takes 166 KB of the spare part, until none can join. That was not run.

**Test.** `audit/repros/data/F4-neighbours-never-meet-under-ulimit-f.py`.
