# KN10: CRC32C alone passes one corrupt frame in four billion

**State:** open. No fix has been tried.

**Found by.** A reading of the documents.

**Cause.** Payload has no keyed tag on loopback, on the emulated fabric, or with `GRAYWIRE_AUTHENTICATE_DATA=false`. By default, all that crosses a wire has one.

**Options.** Any check of n bits passes one corruption in 2 to the n, so the rate can only be lowered. A longer unkeyed check would cost about what the tag does, which that setting exists to save.

**Test.** `payload_that_is_altered_on_its_way_changes_no_sum_unless_the_network_is_trusted`.
