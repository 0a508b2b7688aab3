# CK5: A healthy rank is fenced while it waits for a replacement

**State:** open. No sum or outcome was wrong, and the job went on.

**Found by.** The outside check's `steps-chaos`, with seed 810417, on `4745b510`. Two other seeds did not show it. With seed 930528, on `d48c39c7`, that trial had two such fences while a step was owed. They were not traced either.

**How it showed.** A rank was killed beside a dead link and a cut host, and its replacement's first `init` timed out. Meanwhile a healthy rank's `recover` raised `ResyncNeeded` once a second. Three times its next sum, in a subgroup, was `Fenced` at once. [The check's journal](../checks.md) has the times.

**Cause.** Not traced. [CK2](CK2-a-refused-call-leaves-its-caller-unfenced.md)'s fix is near it, but that is a guess.

**Fix.** None was tried.

**Test.** None. It has shown in one trial, and a seed does not fix the timing.

**Cost.** None.
