# X6006: An all-to-all with a split that is empty at one end blames the network, or rank 0

**State:** mended.

**Found by.** An independent tester of the core library.

**How it showed.** Rank 2 sent rank 3 nothing, and rank 3 expected five elements. All waited out the deadline, and were told that the network was slow. The other way round, the error at times named rank 0.

**Cause.** A piece that is never sent cannot be seen not to fit, and its receiver never votes. If all did vote, the root saw only that some pair disagreed, and named itself.

**Fix.** Once an all-to-all is overdue, each member tells its partners what it gives them and takes from them, and they compare. A root whose votes do not balance commits nothing, as before, but leaves the naming to that, or to the piece that does not fit.

**Test.** `crates/engine/tests/job/splits.rs`.

**Cost.** A new message, of which an all-to-all that has used an eighth of its deadline sends one for each partner. A missing piece is reported only then.
