# LK10: A lost leaf overloads the server that keeps its link

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B8, D37.

**Trigger.** Four of five hosts lose one rail of two. Steps take **2.9 to 3.2 times** as long, where 2.2 is promised. If all five lose it, they take under 2. One gray leaf above all five gets there by itself, since its last link often gets no verdict (`--gray`: 3 of 5).

**Shown** 3 of 3; control 0 of 2. One run each with four and eight NICs held.

**Cause.** `multipath/src/health.rs:288` counts only a server's own excluded links. The fifth passes for whole and gets the others' work, though its rail leads nowhere. The last link escapes since its reflectors are all excluded (`probe/src/judge.rs:273`).

**Fix.** Where frames cannot cross rails, weigh each link by how much of its rail is in service. **Elsewhere:** drains.

**Test.** `audit/repros/links/LK10-a-lost-leaf-overloads-the-server-that-keeps-its-link.py`.
