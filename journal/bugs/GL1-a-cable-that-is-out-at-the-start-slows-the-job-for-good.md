# GL1: A cable that is out at the start slows the job for good

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One NIC of eight had no address when the job started. Steps took 1.27 times as long while it was out, and 1.25 times once it was mended. If it lost its address just after the start, they took 1.02 times once it was mended.

**Cause.** `crates/net/src/interface.rs` passes that NIC's rank on to the next NIC that has an address, and the job's map keeps the choice. So two ranks share one NIC for the job's life.

**Fix.** None has been tried yet. The map could keep each rank's own NIC, with the next one used only for control.

**Test.** Expected to fail: `audit/repros/links/GL1-a-cable-that-is-out-at-the-start-slows-the-job-for-good.py`.
