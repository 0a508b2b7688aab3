# RA4: A send waits with only 240 to 256 MiB unread, and the job stands until the deadline (needless failure)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D222.
- **Trigger.** No fault. Each step sends 250 messages of 1 MiB, meets in a barrier, and receives them. The first step passes. The second stands at its 247th send, and fails at the deadline.
- **Showed** 3 of 3; control 0 of 3.
- **Cause.** The receiver tells what it has read only in steps of 16 MiB (`group/point_to_point/stream.rs:218`), so the rest counts as unread (`:114`).
- **Fix.** Answer a `Content::Request` with the exact `Taken`, and tell each later read while it stands. Or add `STEP_BYTES` to the limit.
- **Elsewhere.** By reading, each message is also charged 1 KiB, so 262,144 of 8 bytes fill the window with 2 MiB unread.

**Test.** `audit/repros/views/RA4-a-send-waits-below-256-mib.py`.
