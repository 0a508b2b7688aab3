# BK2: A replay can change what no digest has

**State:** partly mended. A state that is too large to read in each step is still compared in slices.

**Found by.** [The attempt to break the five rules](../checks.md#the-five-rules-against-wrong-answers), on `a60cc0b2`.

**How it showed.** A count in a file changed step 11, and all ranks were killed in step 14. The run went on in silence if the count had changed only an optimizer's rate, a scheduler's best score, the global generator, the head of a list of 2,000 members, or a tensor that only a lost host's rank had. In those scripts no weight depended on the change.

**Cause.** A step's digest left those out, and stayed on its own host. The other slices of a large tensor were left out too: a change to one element of 64 MiB was noticed only in the replay of step 12. So the rule held for what was digested, and not for all of `state`.

**Fix.** The digest now has [all that can be read without a `state_dict`](../../docs/internals/train.md#what-a-replay-compares). It looks into objects with the snapshots' own inspector, so it demands nothing that the first replayed step did not. Optimizers' state and long containers are whole if that fits, and otherwise sliced. The ranks sum their digests in each step, so a lost host takes none with it.

A step that has written a checkpoint is digested whole, whatever that costs, so a replay cannot write that checkpoint with other bits and go on.

Left: the other slices of other steps. A digest that notices any change must read every byte after every step, since a step that has ended may be the last. In a release build one core hashes at 74 to 89% of the rate at which it merely sums the same 128 MiB, which was 12 to 24 GB a second, so no hash can be much quicker. The Llama of 130 MB has 390 MB with its moments. Even the best sum would take 16 ms, which is 5.5% of its step of 16 tokens. A sparse embedding has no bound at all.
The native digest of those 390 MB was then timed, for 31 linear layers under AdamW on one thread: 22 ms, which is 10.5%, 2.7% and 0.9% of steps of 16, 256 and 1,024 rows. Slices are already dropped once a whole digest takes 1%. To copy the state took 38 ms.
A hash in the background would race with the next step's update, unless the state were first copied, which reads the same bytes. The tensors' version counts miss writes through `.data` and NumPy. So that stays on the caller's side, where a restart from a checkpoint leaves all of it.

[Nor can doubt be given one outcome here](../hidden-state.md#one-outcome-for-doubt). Every large state is sliced, so none would ever resume, and a restart from a checkpoint repeats the same steps with no comparison at all.

**Test.** `test_bk2_a_step_that_has_written_a_checkpoint_is_compared_whole`, and `test_known_issue_bk2_`, which is expected to fail. Also `test_bk2_any_change_to_a_step_that_had_ended_is_refused`, and 27 kinds of change in `test_the_digest_shows_a_change_and_one_of_its_slices_does`.

**Cost.** One whole digest for each checkpoint. See [the figures](../three-rules-of-recovery.md#a-recovery-never-contradicts-a-step-that-has-ended). A logger that draws from a global generator at times of its own now has a recovery refused, whichever replayed step it strikes.
