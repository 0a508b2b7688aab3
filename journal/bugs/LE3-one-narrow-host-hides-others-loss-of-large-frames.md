# LE3: One host's small MTU hides the others' loss of large frames

**State:** mended.

**Found by.** The testing of the fix of [LK5](LK5-a-small-path-mtu-blinds-the-detector.md), which caused it.

**How it showed.** One host of four had ports of 1,500 bytes. The other hosts' links then got no verdict for losing 2% of their frames over 2,000 bytes.

**Cause.** Large probes to that host were cut, and so were spared. A test passes if any reflector's probes do.

**Fix.** A NIC cuts no probes while any of its paths carries full frames.

**Test.** `one_servers_small_mtu_hides_no_loss_of_full_frames_among_the_others`, in `crates/probe/tests/blame.rs`.

**Cost.** To the others, that host is a reflector that loses large frames, as it was in the last release.
