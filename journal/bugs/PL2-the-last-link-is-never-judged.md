# PL2: The plugin never judges the last link in service

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One of two NICs lost 0.5% and was left. The other then dropped every large frame, was never named, and the job ended at its deadline beside a link that worked.

**Cause.** A link was blamed only if most of the other healthy links were better, and there were none.

**Fix.** `LinkJudge` counts a link that is out by the loss in its verdict. A link is named if as many others are clearly better as are in service and alike, so the last one always is. From a loss of 5% one better link is enough. Sessions then keep the least faulty, as before.

**Test.** `connections/links/tests/last_links.rs`, in virtual time: the reported case, and drawn faults on all four links in any order. 100 seeds held, and CI runs six.

**Cost.** A last link that is gray now gets a verdict, and the probes of a link that is out.
