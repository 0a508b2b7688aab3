# LD22: A paused rank 0 keeps its store down

**State:** open.

**Found by.** The testing of leads, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D31, D23, B9). It is alone on its host, and the store is killed meanwhile. Its replacement's `init` times out.
*Cause:* the paused rank holds the door, and only a daemon answers there (`crates/join/src/lease.rs:71-79`). *Fix:* let a keeper process restart the store, or document that the old rank must be killed first.

**Test.** `audit/repros/leads/LD22-a-paused-rank-keeps-the-store-down.py`.
