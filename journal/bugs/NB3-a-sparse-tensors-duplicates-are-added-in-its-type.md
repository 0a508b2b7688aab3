# NB3: A sparse tensor's duplicate entries are added in its own type

**State:** by design. Gloo does the same.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Each of two ranks gave a bfloat16 tensor with 1,000 entries of 1 at one index. The sum was 512.

**Cause.** A rank's contribution is the value of its tensor, which PyTorch defines by `coalesce`. That gives 256 for each, before any call. The sum of the two is exact.
