# X4901: One lost witness and a late proposal fence every rank of three or four servers

**State:** mended.

**How it showed.** In forgetful seed 45004953 a witness's server is killed in mid-commit, and the proposal to the other witness is lost for 11 ms. All five healthy ranks are fenced, though the root, that witness and the store are well. Limit 3 says that this takes two of the three.

**Cause.** With three deciders a refusal was final. The witness that lived refused after three slots, and then could not accept the proposal when it came. The root had proposed, and so could not fail the call. Only the lost witness could have broken the tie.
A witness did wait for the root once it knew the other to be gone, but a server that loses power is not known to be.

**Fix.** Three deciders settle a call by the same rounds as [five or more](X1406-the-loss-of-two-deciders-fences.md), so a witness that has only promised can still commit. Final refusals remain for two sides, where the arbiter breaks the tie.
A decider's answers are freed when its communicator is put away, since they took one from under 600 bytes to 781.

**Test.** `crates/engine/tests/job/majority.rs`, `nor_does_a_late_proposal_beside_the_loss_of_one_witness`. `majority_fuzz.rs` beside it besieges three to nine deciders at random, and the model's three members now run these rounds.

**Cost.** A healthy call has as many messages and hops as before. Without the root, two witnesses take one more hop to fail a call. A witness sends the root `Accept` where it sent `Commit`.
