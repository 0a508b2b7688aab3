# BU53: The outside check has blind spots

**State:** open. They are limits of the check, and no fault of the product is known to hide in them.

**Found by.** A reading of the audit and the journal.

None has an expected failure: the check is not in the suite, and what it misses is shown by no failing run.

| Blind spot | What was tried | What covers it |
|---|---|---|
| One planted needless fence was missed | Its record is gone. In four new records, none of the 138 places where that lie could be planted has an excuse in the judge, stalls apart. The likely cause is the entry for X1406, which then [took such findings in any trial](KN42-known-findings-could-hide-new-ones.md) | A missed lie fails the run |
| `loans-closes` passes on the code that had Z3301 | Nothing more. Four forms of it have missed that race | [Z3301's test](Z3301-close-returns-before-an-input-is-restored.md), which forces it |
| A receive from anyone could drop a sender's last message unseen | The rules were read. A resync may discard such a message, and the record is then the same. Before a good `close` the loss is judged | `message_fuzz.rs` and `program_fuzz.rs`, in which every value says where it belongs |

It also errs the other way in one place. It judges each communicator by itself, and so takes [CK3](CK3-a-lost-place-stops-other-communicators.md) for a breach of D77.
