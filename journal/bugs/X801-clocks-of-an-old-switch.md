# X801: A switch's tick count saturates after 397 days

**State:** mended.

**How it showed.** By reading. The count stopped, so reordering was never forgotten again. And after 49 days, a link's `since` was wrong.

**Cause.** A saturating add, and milliseconds in 32 bits.

**Fix.** The count wraps. `since` is read back from the present, and so is right for any change of the last 49 days.

**Test.** `crates/switch/src/lib.rs`, `its_clocks_go_on_after_years`.

**Cost.** None.
