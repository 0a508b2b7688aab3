# N13: A third server is not tried across rails, where each rail is a subnet

**State:** mended, but for static striping, whose shares stay fixed by design until a verdict.

**How it showed.** With two dead NICs and one cut, the only way began with a hop across rails, which a router would have carried. The step failed.

**Cause.** The search tried every pair of NICs toward the peer, but kept to the rails toward a forwarder.

**Fix.** It counts through every pair toward forwarders too.

**Test.** `crates/multipath/tests/last_resorts.rs`: `a_third_server_is_tried_across_rails_that_a_router_joins`.

**Cost.** Where no router joins the rails, some of a long search's checks are wasted.
