# FB3: A restarted zebra takes a detour for the best route

**State:** mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** FRR restarted with `--retain -K 40` while a detour stood. A cable was then pulled, and two leaves were parted for 33 s.

**Cause.** Zebra passes over `proto zebra` only in notices. At its start it took the detour for the best route, and stopped writing BGP's changes to the kernel.

**Fix.** Detours are of `proto redirect`, which zebra passes over at its start too. An agent still removes those of `proto zebra` that one of c39960d5 has left.

**Test.** `python/tests/test_fabric_second_faults.py`: `test_a_zebra_that_starts_gracefully_sees_no_detour`. `crates/agent/src/linux/routes/tests.rs`: `the_detours_that_an_agent_of_c39960d5_has_left_are_replaced_or_removed`.

**Cost.** The command that lists detours has changed.
