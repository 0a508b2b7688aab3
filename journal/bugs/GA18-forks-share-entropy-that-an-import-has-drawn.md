# GA18: Forks share entropy that an import has drawn

**State:** mended.

**Found by.** A tester of `c816df97`.

**How it showed.** A preloaded module called `torch.Generator().seed()`, or kept `random.Random(os.urandom(8))` inside another object. Every rank of a host drew the same numbers.

**Cause.** The trial of imports knew a list of sources of seeds, and looked for generators only among a module's own names.

**Fix.** It finds every generator that a module holds, however deep. If any has a seed, the imports are tried a second time, and a package whose generators' states differ is left to each rank. So the source does not matter.
The list stays for a coarse clock, which two trials may read alike.

**Test.** `python/tests/test_run_forks.py`, the modules `torchs`, `held` and `enclosed` of `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** The launcher walks the imports' objects once, and imports them once more if they keep a seeded generator. A restart does neither.
A plain number that an import computes, such as `SEED = os.getpid()`, is still shared.
