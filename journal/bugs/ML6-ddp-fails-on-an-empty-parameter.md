# ML6: DDP raises on a parameter that has no elements

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** The first backward pass raised "DDP has read a sum again", where Gloo trains. So did a bucket that `skip_all_reduce_unused_params` had skipped.

**Cause.** A kept result is let go once all its bytes have been copied. The empty gradient came after that, and a skipped bucket reads the last step's result again.

**Fix.** An empty sum is answered from its view. A result that has been read stands for the bucket itself once DDP has written that again, as it does on Gloo. A call that is interrupted before it starts also no longer leaves the bucket's next result outside the bucket.

**Test.** `python/tests/test_odd_buckets.py`.

**Cost.** None.
