# SA7: `GRAYWIRE_LAUNCH` does nothing under `graywire.run`

**State:** mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** Wrapped ranks with different commands were refused, and asked for the launch that they had been given.

**Cause.** The launcher replaced it with its own.

**Fix.** It keeps both.

**Test.** `a_launch_under_a_supervisor_is_the_users_only_if_it_has_both_names`, in the settings.

**Cost.** None.
