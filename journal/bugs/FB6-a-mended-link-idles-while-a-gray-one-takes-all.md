# FB6: A mended link idles while a gray one takes all

**State:** mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** One uplink was clean, in a hold-down of 12 s, when the other began to lose 2%. All traffic stayed on the lossy one for 10 s.

**Cause.** Routing ranked a link by the loss that had led to its verdict.

**Fix.** Once the probes that condemned a link have been clean for a second, routing at both ends counts it as losing 0.01%. A new last field of the query tells the neighbour. Verdicts, and so jobs and hooks, are unchanged.

**Test.** `crates/agent/tests/link/main.rs`: `routing_takes_a_gray_link_for_nearly_sound_only_while_it_is_clean_in_its_hold_down`.

**Cost.** One byte in each query. A link that loses in bursts over a second apart takes turns with a gray one. A link that other evidence condemned keeps its old loss, since probes cannot refute that.
