# PY8: A chain of callbacks leaks two threads a call

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** Each all-reduce's callback started the next and returned. 300 calls left 600 threads.

**Cause.** There was a lane for each depth of nesting, and none ended.

**Fix.** A new lane ends the nested ones that are idle. To reuse an idle lane would have saved the threads' starts, but running jobs still name it as one that may be waiting for them, and their calls could have lost their turn. The 300 calls now leave 12 threads.

**Test.** `python/tests/test_torch_operands.py`, `test_a_chain_of_callbacks_keeps_few_threads`.

**Cost.** Such a chain still starts two threads a call.
