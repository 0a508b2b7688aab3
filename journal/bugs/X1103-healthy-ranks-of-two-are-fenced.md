# X1103: In a job of two ranks or two servers, the loss of the first fences the rest

**State:** open. It is the price of [O1](O1-a-store-that-forgets-decides-again.md), which argues that no design avoids it, and is limit 3.

**How it showed.** With calls that follow each other at once, and the store up, the survivors were often Fenced where D12 and B2 promise Failed: after 5 of 9 losses of the first server in one run.
`acknowledge` then raised `Fenced` too, and the job went on only after a resync. No result was wrong.

**Cause.** A rank that has voted cannot know what the deciders that it has lost told their callers.

**Fix.** None.

**Test.** The check: `audit/check/run --only 'two-*'`, which has shown it in every run.

**Cost.** None.
