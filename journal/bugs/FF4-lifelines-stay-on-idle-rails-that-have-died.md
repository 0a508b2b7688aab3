# FF4: Lifelines stay on idle rails that have died

**State:** open.

**Found by.** A tester, on the programs of `9fee6ddf`.

**How it showed.** A connection on device 3 sent nothing. The first NIC died silently, the second 5 s later, and then the peer was killed. That was noticed only at the deadline. `c39960d5` has it too.

**Cause.** By reading: a rail that carries nothing is never found dead, so it counts as working, and a connected line is never tested.

**Fix.** None has been tried yet. One line could be kept on the rail that last answered a keep-alive.

**Test.** Expected to fail: `audit/repros/plugin/FF4-lifelines-stay-on-idle-rails-that-have-died.py`.
