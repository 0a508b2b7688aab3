# X9514: An attribute that only a replacement's script has changed stays changed

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** Between calls, the script raised a dropout rate if the loss was low. A replacement skipped a call, found the loss low with the job's later weights, and raised the rate. All ended with other weights, and no error.

**Cause.** Since 6a9b86df a hand-over wrote only what the job had changed.

**Fix.** Each process keeps the first value of every small attribute that holds no tensor. What its script has changed, and its rank's record of this call does not name, is put back. A new layer is compared with the first that was at its path. What cannot be put back, such as a hook or a tensor, counts as lost. So does an earlier change if the rank died between calls, where the record is older.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_setting_that_only_a_replacements_script_has_changed_is_put_back`, `test_all_raise_if_only_a_replacements_script_has_added_a_hook`.

**Cost.** A copy of each attribute of up to 64 KiB. All ranks raise if a step reads what could not be put back, as in [X8702](X8702-what-is-lost-with-a-rank.md).
