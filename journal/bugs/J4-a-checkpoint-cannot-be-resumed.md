# J4: A run cannot resume from a `torch.load` checkpoint

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** `start` loaded AdamW's state, and the third step was refused: "`step.hooks` is not brought back".

**Cause.** A tensor that `torch.load` makes has an empty table of hooks, where a restored one has none.

**Fix.** An empty table counts as none. An optimizer's `defaults`, to which its load adds, are saved too.

**Test.** `test_j4_j10_an_optimizer_of_the_scripts_resumes_from_torch_load` in `test_train_sound.py`, and the drawn scripts that resume.

**Cost.** None.
