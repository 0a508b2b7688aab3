# TH1: A sound mixture of streams is refused at the fault

**State:** open. Its fix caused wrong bits, and was undone.

**Found by.** The testing of the fixes for `train`, on `982c33f5`.

**How it showed.** With no workers, a mixture whose sources each saved their local generator was refused at a kill. So was a sampler that saved its order, and seeded one local generator anew for each. `7c2265bb` had resumed both.

**Cause.** [TG5's check](TG5-a-streams-local-generator-is-lost.md). A source that the replayed batch had not read had no generator yet, which counted as a difference. And a seeding counted as a draw.

**A failed attempt.** A generator that had yet to be made kept its saved state. One that had been replaced, or one of PyTorch's that had a new seed, counted no more. That let two unsound streams through ([VF1](VF1-a-lost-generator-is-no-longer-refused.md)).

Besides, Python's and NumPy's generators do not tell their seeds, so one that is seeded anew looks as TG5's does until its next draw. The check stays, since TG5 was a wrong answer and this is a refusal.

**Test.** Three cases of `test_known_issue_a_stream_goes_on_as_it_would_have` in `python/tests/test_train_loaders.py` are expected to fail.

**Cost.** None.
