# X3502: A link with one reflector is left for that one's fault

**State:** partly mended. It remains where no third link of the rail answers: among two servers, or when the others are dead.

**How it showed.** After the fixes of A9, 94 of the first 7,500 seeds of `campaign --direct` left a healthy link, where 83 had. Of the 16 new ones, two had a link that reorders (X3501), one a gray uplink (R6), and four had faults on several reflectors together.
In the others a link had one reflector left, and that was faulty. Seed 4216 is the worst. Two links of a rail of four had mended and were serving their hold-downs when a third went gray. The fourth was left in its place.
The gray one then had no reflector and stayed, and the first two were left again as each returned.

**Cause.** The two ends of one path see the same loss, and each races to leave its own link. That race is older than A9's fixes. They made both ends quicker, and moved the seeds in which the wrong one wins, or both finish.

**Fix.** A link that is out of service but answers now serves as a further reflector beside the last that is fit. Every reflector must show the loss, so it can clear this link and cannot condemn it alone. Its trains count for nothing else.
With that, X3501 and X2902, 25 of the first 2,500 seeds leave a healthy link, against 26 after A9's fixes and 23 before. 33 miss the 200 ms, against 34 and 34.

**Failed attempt.** NICs of other rails were tried as further reflectors on the way up, which gave two fewer. But where no route joins the rails each takes 100 ms to prove mute, and the other end's test of its way down then always wins, right or wrong (seed 420).

**What is left.** Without a third link or a route between rails, a loss from A to B is the same to every host whether A's link or B's is at fault. So one end must be left by chance, or both, or neither. With a route it could be told, and is not.

**Test.** `crates/probe/tests/blame.rs`: `of_a_rails_last_two_links_only_the_gray_one_is_left` and `known_issue_a_lone_reflectors_loss_takes_the_healthy_end_out`.

**Cost.** Such a test waits for the link that is out. By the code, one that lets only a rare echo through can hold it up, and one that has just died does so for 100 ms.
