# OA15: A key with a final newline locks `status --store` out

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

Needless failure; D277. *Cause.* `tools/cli/src/options.rs:225` trims, and ranks do not. *Fix.* Trim in `derive_key`, or try both forms.

**Test.** `audit/repros/operator/OA15-a-key-with-a-final-newline-locks-the-operator-out.py`.
