# Z4202: A healthy rank is fenced where its call should fail

**State:** open.

**Found by.** The outside check on `ab0b4a47`: `names-fabric` with seed 440211, and `steps-skipped` with seed 440433.

**How it showed.** In the first, the first of three servers could hear but not send. Five healthy ranks got `StepFailed`, and the sixth was fenced in two calls, some 10 ms before them and 1.87 s into a deadline of 2 s.
In the second, no node failed. One member of a subgroup of two had an error in another communicator, and the other member was fenced 0.27 s into a deadline of 0.3 s. No result was wrong.

**Cause.** Not traced. No stall of the machine explains either.

**Fix.** None yet.

**Test.** None yet. Each showed in one run of three.
