# LK5: Switches without jumbo frames blind the hosts' detector

**State:** mended.

**Found by.** The testing of links.

**How it showed.** Hosts had an MTU of 9,000, and all ports 1,500. The transport adapted, but most links were said to lose 80 to 100%. When each in turn really lost 5%, four or five of six were not left.

**Cause.** Large probes had the interface's size. Both NICs of a server were condemned, so both were kept, and no real loss was news.

**Options.** To size probes by the transport's path MTU was not tried. It would hide one link that loses its large frames beside a sound one, which is left today, and only threads that send payload to a reflector know that MTU.

**Fix.** Probers find for themselves which paths carry no full frame, and tell their server's other NICs (`probe/src/width.rs`). That is a fault only if another NIC's paths do carry them.
If all have narrow paths, large probes on those are cut to 1,024 bytes. A first version also excused the loss of cut probes, which its test showed.

**Test.** `python/tests/test_gray_links.py`, the cells with `plain_ports` and `plain_its_ports`; `a_small_mtu_is_a_links_fault_only_beside_one_that_carries_full_frames`, in `crates/probe/tests/blame.rs`.

Of the table's 256 cells, 217 have passed, on builds from before and after [LE3](LE3-one-narrow-host-hides-others-loss-of-large-frames.md)'s fix, and 39 of five hosts were not reached.
`hosts4-ipv6-n0n1-lost1-plain_ports-up` failed once on overloaded cores, where a link had no verdict for 30 s. It passed when run again. [LF1](LF1-a-narrow-server-bears-witness-against-a-healthy-link.md) was probably the cause.

**Cost.** One flag in a probe, and two bits in a report. On a narrow path, a loss that spares frames of 1,024 bytes is not named. `status` says nothing of the small MTU, which `doctor` reports.
