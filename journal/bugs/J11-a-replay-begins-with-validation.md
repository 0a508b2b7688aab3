# J11: A replay that begins with validation crashes

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** After a kill every rank raised "Inplace update to inference tensor".

**Cause.** The rebuilt FSDP2 model made its buffers in its first pass, which was now in inference mode.

**Fix.** A load initializes FSDP2 as far as the saved model had come, and gathers each group that had run.

**Test.** `j11_a_replay_begins_in_inference_mode` in `test_train_internals.py`.

**Cost.** One all-gather of the parameters in each recovery.
