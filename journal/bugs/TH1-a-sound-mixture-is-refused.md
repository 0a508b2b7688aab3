# TH1: A sound mixture of streams is refused at the fault

**State:** partly mended.

**Found by.** The testing of the fixes for `train`, on `982c33f5`.

**How it showed.** With no workers, a mixture whose sources each saved their local generator was refused at a kill. So was a sampler that saved its order, and seeded one local generator anew for each. `7c2265bb` had resumed both.

**Cause.** [TG5's check](TG5-a-streams-local-generator-is-lost.md). A source that the replayed batch had not read had no generator yet, which counted as a difference. And a seeding counted as a draw.

**Fix.** A generator that has yet to be made keeps its saved state. One that has been replaced, or one of PyTorch's that has a new seed, counts no more.

Left: Python's and NumPy's generators do not tell their seeds, so one that is seeded anew looks as TG5's does until its next draw. The check stays, since TG5 was a wrong answer and this is a refusal.

**Test.** `th1_` in `python/tests/test_train_loaders.py`. `test_known_issue_a_stream_goes_on_as_it_would_have` there is expected to fail.

**Cost.** None.
