# LK3: A shrunk job never leaves a gray link

**State:** mended.

**Found by.** The testing of links.

**How it showed.** One of three hosts lost its power, and the job shrank. A survivor's link then lost 2, 5 or 20%, and the job stayed `healthy`.

**Cause.** Probers were told of exits, but not of ranks that were left out. The lost host stayed a fit reflector, so no test would rely on the only one that answered.

**Fix.** Each view tells the multipath layer which ranks the job goes on without. Their NICs are suspect, as those of ranks that have exited are, until a view takes them back.

**Test.** `python/tests/test_gray_links.py`, the cell `hosts2-ipv4-n0n1-lost1-plain_all-up`.

**Cost.** Two surviving hosts cannot tell which end of a rail is faulty, like any two. Only a shrink of the whole job counts, and not that of a subgroup.
