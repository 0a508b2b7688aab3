# KB7: Two jobs save to one folder where listings are cached

**State:** mended.

**Found by.** A reader of the code, who listed it as unproved.

**How it showed.** It had not shown, since NFS had never been tried. On real clients with long caches, hosts disagreed on which of two such saves was the folder's.

**Cause.** A save fences earlier ones by listing their drafts, and then reads `.metadata`. Both could come from a cache.

**Fix.** Every listing and read asks the server first. Linux also drops its listing of a directory in which it has made a file, so of two saves at least one sees the other's drafts. A loss of power at the disk has still not been tried. See [the rules](../shared-folders.md).

**Test.** `kb7_` in `python/tests/guest_trials.py`: a save is paused at every second line while another client saves, and PyTorch's writer saves during a `Writer`'s save.

**Cost.** As for XS9.
