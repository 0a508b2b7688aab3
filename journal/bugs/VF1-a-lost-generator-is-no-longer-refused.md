# VF1: A stream's lost generator is no longer refused

**State:** mended, by undoing its cause.

**Found by.** The testing of the last fixes, on `4745b510`.

**How it showed.** Two streams whose `state_dict` lacked a local generator ended with other weights and status 0 after one kill. One was a mixture whose replayed batch did not read that source. The other made a generator for each epoch, and its snapshot fell between the first and second draws.

**Cause.** [TH1](TH1-a-sound-mixture-is-refused.md)'s fix. A generator that had yet to be made kept its saved state, and so was compared with itself. One that had been replaced counted no more.

**Fix.** That fix is undone, since a refusal is better than wrong bits.

**Test.** `test_vf1_` in `python/tests/test_train_loaders.py`, which fails with that fix. The second stream was tried only by its script, and is refused.

**Cost.** TH1 is open again.
