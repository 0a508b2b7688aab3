# V11: After a resync, a dropped subgroup's name never works again

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** Every fifth step opened a subgroup by one name. After one pause the loop failed at that step 1,000 times.

**Cause.** The job's resync marked the dropped subgroup, and nothing that the loop did cleared that.

**Fix.** Members that have all just opened it, in a parent that needs no step, are at one place as surely as in a new subgroup. Their votes say so, and the join counts as a resync.
To turn each one's request into a resync was rejected on paper: a replacement would not do so, and its explicit resync would then meet the survivors' hidden one.

**Test.** `crates/engine/tests/job/heard.rs`, `a_subgroup_that_all_open_again_after_a_resync_begins_anew`. The next test shows that it takes all of them.

**Cost.** None.
