# H14 (threads): A rank that cannot start a thread never reads the log again

**State:** mended.

**How it showed.** The store was given by name, and was dialled again while no thread was to be had. `recover` then timed out for ever.

**Cause.** Each lookup started a thread, the client's own thread panicked when it could not, and nothing watched that.

**Fix.** Names are looked up on a standing thread, and their last addresses are kept. The server's disk has a standing thread too. A panic on the client's thread is a breakdown of the rank.

**Test.** `crates/store/tests/embedded.rs`: `a_name_is_looked_up_again_with_no_new_thread`, `a_client_whose_thread_panics_says_so`.

**Cost.** One more thread in a rank whose store is given by name. After a name's address has changed, the old one is tried once more.
