# CK12: The outside check of whole steps reports what no promise forbids

**State:** open. The check was not changed, so it can fail again in these ways.

**Found by.** The check of `f401d804`.

| Trial and seed | Findings | What the record shows |
|---|--:|---|
| `steps-documented`, 91101 | 2 wrong results | Both members of a pair drew the same wrong size for one call. They agreed, and got the right sum of 62 elements. The oracle expects 61 |
| `steps-chaos`, 91202 | 14 wrong results | The client ignores what `acknowledge` says ([CK11](CK11-an-acknowledged-commit-is-taken-for-a-failure.md)) |
| `steps-repeated`, 91303 | 2 needless fences | The rank called after its own recovery had timed out. The rules of recovery give that as a ground for a fence |
