# XS7: A shared folder that one host reaches by a symbolic link is refused

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Every save raised "all ranks must give the same folder", though they did.

**Cause.** Resolved paths were compared between hosts.

**Fix.** Each host uses its own path, for files and for naming its copies. A rank whose path differs must see the first rank's draft when it saves, and the same `.metadata` when it loads. A host gives up a folder's copies only after its own look at that folder. See [the rules](../shared-folders.md).

**Test.** `test_xs7_` in `python/tests/test_checkpoint_remains.py`.

**Cost.** Each rank reads a folder's `.metadata` and index once before it gives up that folder's copies.
