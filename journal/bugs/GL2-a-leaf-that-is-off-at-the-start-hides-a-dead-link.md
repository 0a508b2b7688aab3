# GL2: A leaf that is off at the start hides a deaf link

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One of two rails had no addresses when the job started, and then came back. Later a link of the other rail stopped receiving. It got no verdict in 4 s and was still sent payload, though steps went on. If the leaf went off after the start, verdicts took 100 to 153 ms.

**Cause.** By reading: `crates/join/src/membership.rs` counts a missing address as being in the first rail's subnet, so the job believes for good that its rails are joined. The prober then trusts reflectors on the other rail, whose echoes arrive by the other NIC and end the silence.

**Fix.** None has been tried yet. Rails could count as joined only if some server has an address on each, and an echo by another NIC could be ignored.

**Test.** Expected to fail: `audit/repros/links/GL2-a-leaf-that-is-off-at-the-start-hides-a-dead-link.py`.
