# X1105: Across a one-way cut between two halves, no shrink may win

**State:** open.

**How it showed.** Each half shrank the other away, with the store up. Every try on both timed out for 8 s, until the cut ended, though the half with the lowest rank is promised to be enough.
In all three cases that half heard the other, and was not heard. Other such cuts got through. It breaks D24.

**Cause.** Not traced. It came with [X1501](X1501-a-store-that-forgets-lets-two-shrinks-win.md); the ballots of the half that cannot win may keep displacing the other's.

**Fix.** None has been tried.

**Test.** Only the check: `audit/check/run --seed 21 --only shrinks-compete,amnesia-shrinks`. It depends on timing.

**Cost.** None.
