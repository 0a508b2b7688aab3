# K1: By default, someone on the path changes a sum

**State:** mended.

**How it showed.** Five bytes of a datagram were XORed with the CRC's polynomial, and both ranks got OK and a wrong element.

**Cause.** Payload had a keyed tag only if `GRAYWIRE_AUTHENTICATE_DATA` asked for one.

**Fix.** It has one by default in every job with an interface other than loopback, and in NCCL's plugin, where it is left off only if both
ends say so. `GRAYWIRE_AUTHENTICATE_DATA=false` (`Settings::trusts_network`) turned it off, and since [KN10](KN10-crc32c-alone.md) does so only for RDMA. On the emulated fabric the scenario still
decides.

**Test.** `tools/cli/tests/network`: `payload_that_is_altered_on_its_way_changes_no_sum` and
`payload_that_is_altered_on_its_way_is_not_delivered`.

**Cost.** About 25% of the throughput where the processor is the limit: 1.52 fell to 1.15 GB/s for 32 MiB between two ranks on loopback,
measured before the fix with the setting on. Since then, 1.08 against 0.90.
Eight more bytes a frame. Figures taken over real or virtual NICs before this change were
without it.
