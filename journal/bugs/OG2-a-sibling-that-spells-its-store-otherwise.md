# OG2: A rank that spells its store otherwise is no sibling

**State:** open.

**Found by.** The testing of the change that tells jobs apart by their stores, which caused it.

**How it shows.** A replacement names the job's store by another of its addresses, and its only NIC dies. A `drain` of that link fails after 12 s, and says that the order may not be kept.

**Cause.** From reading. The order goes through another rank of the machine, which looks for the owner among those with the same `job_id` (`control/src/errands.rs`). That includes the store's address as it was given.

**Fix.** None was tried. To fall back on the launch alone could give the order to another job of the same key and launch, which is what that change prevents. Give all ranks the same `GRAYWIRE_STORE`.

**Test.** `audit/repros/OG2-a-sibling-that-spells-its-store-otherwise.py`. Expected to fail: `python/tests/test_siblings.py`, `test_known_issue_a_rank_that_spells_its_store_otherwise_is_a_sibling`, which passes with one spelling. It asks for `status`, which misses the same sibling at once, and not for the `drain` that takes 12 s.
