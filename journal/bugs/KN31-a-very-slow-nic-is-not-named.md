# KN31: A step that fails beside a very slow NIC names nobody

**State:** partly mended. Nobody is named if only one server sends to the slow one, if the call has a root, or if only its sending is slow.

**Found by.** The outside check's `lent-lone` and `lent-ordered`, on every seed.

**How it showed.** The link towards one rank was held to 10 Mbit/s. Calls of megabytes failed with "the deadline passed with every rank answering".

**Cause.** A NIC counts as slow only if its pings are late. Congestion control keeps the queue short, so they are not.

**Fix.** A member reports the server that alone has long had its data on the way, as a [hint](../hints.md). If two servers report the same one, and it is at one end of every such path, the cause is `Cause::Slow`.

*What is left.* One slow path does not show at which end the fault is. A third server could be sent some ballast to find out. That was not built, since it adds traffic to a call that is already late.
With seed 518093 the two trials had 5 such errors before, and 4 after, in single runs: three were of one broadcast.

**Test.** `crates/engine/tests/job/blame.rs`: `a_server_that_answers_but_takes_in_data_slowly_is_named`, which was not run on the old code, `nobody_is_named_if_all_are_as_slow`, and for the rest `known_issue_a_slow_server_that_only_one_other_sends_to_is_not_named`.

**Cost.** Up to eight more reports in the log, when a slow call nears its alarm.
