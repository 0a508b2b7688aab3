# LM1: A large job's roster outgrows the store's entry

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With 352 ranks of 64 addresses and 16 threads, rank 0 said that the roster was too large, and the others waited out the join timeout. With 8 NICs and 8 threads a rank takes 376 bytes on IPv6 and 268 on IPv4. By arithmetic the limit is then about 3,800 and 5,300 ranks, so 512 servers of 8 ranks do not fit on IPv6. That size was not run.

**Cause.** `crates/join/src/membership.rs` puts every rank's addresses and ports into one entry, which holds 1,400 KiB. A rank has a port for each NIC and thread.

**Fix.** None has been tried yet. The roster could list addresses once for each host, or be cut into several entries.

**Test.** Expected to fail: `audit/repros/limits/LM1-the-roster-outgrows-the-stores-entry.py`.
