# N11: Under libfabric, survivors dial a replaced rank's old ports for ever

**State:** mended.

**How it showed.** Each replacement added 1,500 to 3,000 connection attempts a second to every peer, for the rest of the job.

**Cause.** Datagrams that the provider would not take were offered again in every turn, and each offer dials.

**Fix.** They are dropped after a second, as a network would. The transport sends again whatever is still wanted, to the present address.

**Test.** `crates/ofi/src/lib.rs`: `a_peer_that_has_gone_is_not_dialled_for_ever`.

**Cost.** None.
