# E5, Q20: Launchers never meet if the head calls itself 127.0.1.1

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** All waited out the join timeout, where torchrun started.

**Cause.** The head announced its loopback.

**Fix.** A launcher whose address is a loopback takes the one that faces the first peer whose address is not.

**Test.** `test_a_head_whose_name_leads_to_its_loopback_gives_an_address_that_others_reach`, in `test_run_networks.py`.

**Cost.** None is known.
