# R16: A rank that was out of touch sends into a link that has been left

**State:** open.

**How it showed.** A server was cut off while a link elsewhere went gray. When it came back, payload entered that link, 352 ms after the onset.

**Cause.** The rank has yet to hear the verdict, and its transport sends again what was not acknowledged. That is at most a window, and the sums are unharmed.

**Fix.** None was tried. A rank that is cut off learns that it is back only from an answer to something that it sent. So every carrier would have to stop sending payload again once a path is silent, and wait for a list of the verdicts
afterwards, as a restarted rank does. That adds a wait to every pause and partition, which a straggler's deadline must pay for. The judge does not excuse it.

**Test.** `lab/sim/tests/gray_links.rs`, `known_issue_a_rank_that_was_cut_off_sends_into_a_link_that_is_out`.

**Cost.** None.
