# R10: Loss of large frames alone is never found beside another tenant

**State:** partly mended. It is found, in 0.3 to 2 s.

**How it showed.** With a tenant at 60% of the link, 0.5% of large frames was never left in 3 runs of 4.

**Cause.** A crowded link got no full-size probes, even when they were ordered. With those allowed, the ones that the full queue dropped still counted as clean, and halved the measured loss.

**Fix.** The judge orders full-size probes on a crowded link while large frames alone are being lost, and leaves out those that never reached the wire. Three losses of large frames make a case pressing.

**What is left.** Once one of the job's own large frames is lost, the verdict takes about 3,000 more, or 145 ms in the room that the tenant leaves. The tenant's frames are not counted, and a crowded link has no routine
large probes, so that first loss waits for payload. To have it within the other 55 ms, 95 times in 100, takes 600 large frames: 23% of a link of 400 Mbit/s, for good. At 80 Mbit/s even an empty link holds only
1,900 large frames in 200 ms, too few to tell 0.5% from the 0.1% that is tolerated.
11,000 full-size probes a second, on crowded links too, were tried. The known issue's case was then in time, but every idle link was a quarter full, and the tenants of a crowded one lost that room for good:
`probes_leave_a_link_to_the_tenants_that_fill_it` failed. It was not kept.

**Test.** `lab/link/tests/detection/patterns.rs`, `loss_of_large_frames_is_found_beside_a_tenant`; `lab/sim/tests/gray_links.rs`, `known_issue_loss_of_large_frames_beside_a_tenant_is_late`.

**Cost.** After a lost large frame, about 1,400 full-size probes compete with the tenant.
