# XS4: On NFS, an `ls -l` during a save ends the run

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Somebody listed the folder on the first rank's host while another host wrote its file. The save raised that the hosts do not share the folder.

**Cause.** The first rank compared the size that its client had cached.

**Fix.** A size that seems wrong is fetched from the server before the save fails. See [the rules](../shared-folders.md).

**Test.** `xs4_` in `python/tests/guest_trials.py`.

**Cost.** None unless a size seems wrong.
