# R4: In direct mode a lossy leaf keeps one host for ever, and sets off a storm on healthy links

**State:** mended.

**How it showed.** A leaf of eight hosts lost 1%. In 2 runs of 4 one of its links was never left, and in 3 of 4 healthy links on another leaf were taken out.

**Cause.** A NIC's only reflectors were the next four servers on its rail. The servers just before the leaf probed only into it, and a server inside it had nobody left once those four were out.

**Fix.** The first three reflectors are the next two servers and the one before. Whether servers fill one leaf after another or take the leaves in turn, no other leaf has all three, and one clean reflector clears a link.
The fourth is half-way round the job, and more are drawn from all over it whenever fewer than three are in service. A test that loses a reflector keeps what the others have shown, so that a leaf's last link is as quick as its first.

**What is left.** Where servers are numbered with no regard to leaves, all three may by chance be behind the faulty one: for a leaf with a sixteenth of the servers, that is one healthy link in 4,000. A link that has a single reflector in service
cannot tell which end is faulty, and the quicker end is left. So `campaign --direct` seed 3000232, in which two of four links are out when a third goes gray, now blames the wrong end. Of seeds 3000000 to 3001499, 11 are misjudged, where 18 were.
On seeds 7170000 to 7171199 a second reader counted 11 where there were 16, but 15 late seeds where there were 10; the judge has become stricter in between. In 24 drawn shapes of one or two faulty leaves no healthy link was left, where 16 had been.

**Test.** `crates/probe/tests/blame.rs`, `all_of_a_faulty_leafs_links_are_left_in_time_and_no_other`.

**Cost.** A reflector that was drawn stays one, and takes its turn at the probes.
