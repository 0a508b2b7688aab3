# LD21: A restart compiles other kernels

**State:** partly mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** Compiled code met batches of several lengths. After a restart the last bits differed.

**Cause.** The new process compiled for its first size, where the old one had gone on to a general kernel.

**Fix.** A snapshot holds what each compilation assumed of each input, and in which mode. A recovery assumes the same. Turning automatic sizes off would differ from a plain loop. Restoring only Dynamo's merged table would make the training kernel general where only validation's was. What is left: a general kernel is still tuned for the first size that its process meets. No script has shown other bits by that.

**Test.** The two `ld21_` scripts in `test_train_internals.py`.

**Cost.** Survivors compile again too. One function of Dynamo's is wrapped.
