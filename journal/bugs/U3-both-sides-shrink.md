# U3 = U4: Both sides of a cut shrink each other away, and a second shrink reopens the first

**State:** mended.

**How it showed.** Two halves each went on as the job. A job that shrank, grew whole and shrank again got its old communicator back, with its old counts, and mixed steps. A first shrink began the count afresh, and so added up ranks that were at different calls.

**Cause.** A shrink was only a subgroup, named by its ranks. Nothing recorded it.

**Fix.** `engine/shrinks.rs`. The members leave the parent, join a communicator that is named by their ranks and by how many shrinks came before, and then claim that generation. An election chooses one claim (X1501). Joining first means that a shrink for which not all ask claims nothing. Only the last winner's members may claim the next, unless an ancestor has been whole since, and a replacement that has joined nothing cannot claim at all. The count and the fenced calls go on into the new communicator; a member that is behind is fenced until all resync, since it may mean either to go on or to start again. PyTorch's `shrink_group` was a subgroup too, and is now a shrink followed by a resync.

**Test.** `crates/engine/tests/job/shrinks.rs`; `graywire campaign --rejoining`; `python/tests/test_torch_recovery.py`.

**Cost.** A shrink needs a quorum (X1501), and fails a parent that was whole. There is a new entry in the log, and a new error, `LeftOut`. Rust's `open_shrunk` has given way to `shrink_request` and `shrunk`.
