# KN9: A child that is forked during a call inherits a mixture

**State:** open. No fix has been built.

**Found by.** A reading of the documents.

**Cause.** A result is written in pieces, and a fork may come between them. Early writes widen that time, but to give them up would not end it, since the copy after the commit is in pieces too.

**Options.** A fork handler could restore the input in the child, but the originals may lie in shared memory that the parent reuses, and after the commit there are none. Or a fork could wait until no buffer is half written. That could last until the deadline, and the library's own forks must be exempt. The second is left to try.

**Test.** `audit/repros/clients/KN9-a-forked-child-inherits-a-mixture.py`.
