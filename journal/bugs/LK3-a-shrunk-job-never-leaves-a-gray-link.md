# LK3: A shrunk job never leaves a gray link

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D36.

**Trigger.** One of three hosts loses power, and the job shrinks. A survivor's link then loses 2, 5 or 20%. The job stays `healthy`.

**Shown** 4 of 4. If the exit was seen: 0 of 3.

**Cause.** `multipath/src/layer.rs:451` tells probers of exits, but not of ranks left out. The lost host stays a fit reflector, so `probe/src/targets.rs:185` refuses to test with the one that answers.

**Fix.** Exclude reflectors that are left out.

**Test.** `audit/repros/links/LK3-a-shrunk-job-never-leaves-a-gray-link.py`.
