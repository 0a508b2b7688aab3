# X9505: A call that is skipped writes the job's future into the script's settings

**State:** mended. X9501 is the same for frozen layers.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Between the calls a script halved a setting that the model also held. A replacement halved the job's present value again, and the weights differed with no error. A script that thawed whatever was frozen found nothing frozen, and all raised.

**Cause.** A rank that skipped a call was given attributes and `requires_grad` too.

**Fix.** It gets those only in the job's own call.

**Test.** `python/tests/test_train_holders.py`, `test_a_call_that_is_skipped_leaves_the_scripts_settings_and_frozen_layers_alone`.

**Cost.** Between the calls that it skips, a replacement has the job's weights and buffers beside its script's attributes.
