# LM1: A large job's roster outgrows the store's entry

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With 352 ranks of 64 addresses and 16 threads, rank 0 said that the roster was too large, and the others waited out the join timeout. With 8 NICs and 8 threads a rank took 376 bytes on IPv6 and 268 on IPv4. By arithmetic the limit was about 3,800 and 5,300 ranks, so 512 servers of 8 ranks did not fit on IPv6.

**Cause.** `crates/join/src/membership.rs` put every rank's addresses and ports into one entry, which holds 1,400 KiB. A rank has a port for each NIC and thread.

**Fix.** The rule is that the roster's size bars no job. It now takes as many entries as it needs (`roster.rs`). Further pages are named after their run and are written before the first, so one claim still decides which run the job is. Every rank gives them all back to a store that has lost them.

Every rank reads the roster, so it is also shorter (`slots.rs`). A list of addresses is written once, and a thread asks for the same port on all its NICs, which is then written once. Neither change would do alone: the largest jobs do not fit one entry in the short form either.

| With 8 ranks and 8 NICs a server | Before, by the bytes a rank above | Now |
|---|--:|--:|
| 4,096 ranks, 8 threads, IPv6 | 1,540 KB | 304 KB |
| The same, if no thread gets one port on all its NICs | 1,540 KB | 763 KB |
| 4,096 ranks, 8 threads, IPv4 | 1,098 KB | 255 KB |
| 16,384 ranks, 16 threads, IPv6 | | 1,618 KB, in two entries |
| 65,536 hosts of one rank and one NIC, 16 threads, IPv6 | | 7,549 KB, in six |

**Test.** `crates/join/src/membership/sizes.rs`, in which 16,384 claims meet at a real store; `a_threads_sockets_have_one_port_where_they_can` in `crates/net`; and the fuzzer `roster`. The tester's script now gets past the roster, and then needs over 20 GB, so it has not been run to its end.
Real ranks have had several pages only in a trial build with pages of 40 bytes, under `crates/graywire/tests/store.rs`. That showed that the first entry must be given back to a store last, or a replacement may wait for pages that nobody has.

**Elsewhere.** A rank listed the machine's interfaces again for each NIC. With eight NICs it now lists them 8 times at its start, where it did 32.

**Cost.** A rank waits one more round trip for each further page. The entry's form has changed, which matters to nobody, since all of a job's ranks run one build.
