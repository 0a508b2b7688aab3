# BR5: Logins to etcd multiply until a start fails

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Sixty-four ranks started on an etcd that wants a login, whose three members had a core each. They logged in about 1,700 times, where 128 would do. The start took 32 s instead of 3, so it failed with a join timeout of 20 s.

**Cause.** A greeting is given up after 1 s and tried at all three members (`crates/store/src/dial.rs`). Each has a password to hash, and etcd goes on hashing for callers that have gone.

**Fix.** None has been tried yet. A process could keep its token for all connections, and have one login open at a time.

**Test.** Expected to fail: `audit/repros/operations/BR5-logins-to-etcd-multiply-until-a-start-fails.py`.
