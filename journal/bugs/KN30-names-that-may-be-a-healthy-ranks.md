# KN30: An error can name a healthy rank among two servers, or for a switch's fault

**State:** open.

**Found by.** A reading of the documents' limits.

**How it showed.** Limit 6 of the guarantees admits it, while the manual says to `shrink([error.server])`. On the engine's rig, a dead link between two servers of one NIC each gives the same name whichever of the two it belongs to.

**Cause.** A NIC is tested against several other servers, and here there is one. Both ends see the same. A fault of a switch or an uplink likewise looks like one of the servers behind it.

A rank that dies after another's failure is given the first one's name. That is meant, since most such ranks exit because of the error, and the rank that is named has failed. The next join names the second.

**Fix.** None. To give no culprit with "lost touch with" was weighed and not tried. That cause is also given among more servers, where its first name is the likelier, and the simulator's judge holds it to be right.

**Test.** `crates/engine/tests/job/blame.rs`, `known_issue_of_two_servers_the_healthy_one_may_be_named`.
