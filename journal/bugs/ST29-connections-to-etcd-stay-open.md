# ST29, ST30 and ST31: Connections to etcd stay open

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** 27 connections stayed where 2 were needed. Each pause of a member leaked more, and a full etcd used up a starting rank's 1,024 descriptors.

**Cause.** A watch's stream of requests never ended, and kept its connection.

**Fix.** It ends when the channel is dropped.

**Test.** `crates/store/tests/etcd.rs`, `a_full_etcd_is_left_with_no_more_connections_than_are_in_use`.

**Cost.** None.
