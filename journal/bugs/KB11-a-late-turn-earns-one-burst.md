# KB11: On busy cores, a plugin's message waits for seconds with no fault

**State:** open.

**Found by.** The outside check, as [the plugin's turns](../plugin-turns.md) records.

**How it shows.** A message of 1 MiB waits 3 to 6 s.

**Cause.** Probably that a flow sends one burst a turn, however late the turn is. Part of it may have been PL11, which is mended.

**Fix.** None has been tried.

**Test.** Only the outside check shows it. There is no test that is expected to fail.
