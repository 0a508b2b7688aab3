# Keeping `catch_up` in one phase

The documented loop gives its own step, and after a mismatch *echoes* the highest. If the echo fails, it begins again. Two ranks that are behind and out of phase then [fail each other for ever](bugs/V1-the-documented-loop-spins-for-ever.md).

| Option | For | Against |
|---|---|---|
| Print another loop, and have the old one raise after many mismatches | No change to the protocol | Every copy of the old loop still loses its job |
| Repeat the echo until it succeeds, and broadcast from the last `leader` | One line | That leader may be a new process which has only echoed, and its empty weights would replace everyone's |
| Tell only the echoes of a mixed round, and let the other requests stand | The printed loop ends rightly, in Rust and under PyTorch too | Members may see different numbers of mismatches |

Only the last was built. A resync is an echo if it gives the highest step of the mismatch just before it, and that one was no echo. A round is mixed if any rank has echoed, and then those on their second try are told. It first took an echo from a rank that was behind. But if that rank died, its successor was told too, and so broadcast while the others waited in their subgroups, for a whole deadline. After a mixed round every rank is at its first resync, so the next mismatch has their true steps, and its leader has the state.

A mixed round that agrees is left to succeed, since some ranks may rightly be repeating an echo that timed out. In the printed loop some then broadcast while others do not, that call fails for all, and all begin again together.
