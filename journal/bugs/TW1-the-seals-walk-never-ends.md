# TW1: The seal's walk never ends

**State:** mended.

**Found by.** A script whose step could reach one of Pygments' tokens, at `7b8df9d9`.

**How it showed.** `train` never came to step 0, and took 17 GiB. So did a `build` that named a test module, which leads to pytest and from there to Pygments.

**Cause.** The walk marked no tuple as seen, since a tuple counts by its value wherever it is held. A token is a tuple whose attributes hold its parent and its children.
Tuples of tuples also had exponentially many paths, and the paths along a linked list took memory by the square of its length.

**Fix.** A tuple with attributes is listed once. Nested tuples are listed once each after 65,536 repeats, and a path of over 400 characters is shortened. Beyond 8 million objects and values,
every rank refuses the script and names a path.

**Test.** `python/tests/test_train_walk.py`. Its four cases fail at `7b8df9d9`.

**Cost.** Pygments' token now takes 4 s and 720 MiB, imports included. The test module is refused for a cache after 12 s, and two million small records after 23 s and 2.5 GiB.
