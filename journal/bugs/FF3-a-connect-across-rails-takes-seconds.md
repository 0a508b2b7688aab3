# FF3: A connect that must find its rail takes seconds

**State:** mended.

**Found by.** A tester, on the programs of `9fee6ddf`.

**How it showed.** With eight NICs, a connect took 6.5 s if its only path was across rails with no route, and 2.2 s if the receiver's first NIC had no address. `c39960d5` took 0.3 s and 0.7 s.

**Cause.** The rounds of greetings backed off before each way across had been tried. A way with no route needs a turn for ARP, and another for the greeting.

**Fix.** The rounds keep their first pace for four turns of the ways across.

**Test.** `each_way_across_is_tried_twice_before_the_rounds_back_off` in `crates/graywire/src/connections/driver/greeter.rs`.

**Cost.** A silent peer of eight NICs gets about 56 more rounds. A way with no route still waits for ARP, so it is found later than in `c39960d5`.
