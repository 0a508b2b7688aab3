# PR6: The first `save_pretrained` ends the run

**State:** mended.

**Found by.** The testing of situations from public bug reports, on `7c2265bb`.

**How it showed.** The run was refused after its first checkpoint. So were BERT's classifier, a padding tokenizer and a collator.

**Cause.** Transformers notes things in those objects, which were sealed.

**Fix.** Their small plain attributes, and a native tokenizer's padding and truncation, are saved and restored. Leaving them out of the seal would lose a setting that a script changes.

**Test.** `test_pr6_transformers_tokenizes_collates_classifies_and_saves` in `test_train_sound.py`.

**Cost.** None.
