# The store

## The problem

Ranks need a log that all read in one order, to settle failures, and a directory, to find each other.
It is used rarely but then by thousands at once, just when something is broken, and the time that a rank
cannot read it counts toward being fenced. It must be etcd on a cluster and need no setting up on one
machine.

## One mechanism

Both are a map whose keys are written once, in a remembered order. Every request is then safe to
repeat, so the client has no failure handling but "do it again on a new connection", and all of that is
shared by the two backends (`session.rs`). A backend is ping, put-if-absent and watch.

## Talking to etcd

| Option | Verdict |
|---|---|
| `etcd-client` 0.21 | Tried, and it does not build without `protoc`: its build script generates the messages, and no feature avoids that. A `PROTOC` in `.cargo/config.toml` or a patch would help only this workspace, and not a crate that depends on Graywire |
| The JSON gateway | Makes etcd translate every event for every watcher. Not built |
| `h2` and `prost`, with gRPC written by hand | The first choice, until fa5cb70. It had no TLS and no login |
| `tonic`, which `etcd-client` wraps, with hand-declared messages | Chosen |

We had ruled `tonic` out because its channel dials and reconnects by itself. That was wrong: given a connector that yields one
stream and then fails, it leaves both to us. TLS is `rustls`. A login is made for each connection, so a token that has expired
needs no code of its own. `crates/store/tests/secure.rs` runs a real etcd that demands TLS, a client's certificate and a login.

A watch starts at the present and the past is read after it, because etcd serves watches that start in
the past from a loop that runs every 100 ms. That also makes compaction harmless. A write is repeated
after 500 ms, because one forwarded to a leader that has just died gets no answer for seconds.

## Noticing a dead connection without causing a stampede

A short timeout finds a black hole quickly, but when the store is merely slow it makes 4,096 clients
throw away the work it has done. So a quiet connection is *raced*, not dropped: after a ping has gone
unanswered for 100 ms a second connection is dialled, and whichever answers first is kept. Only a lost
SYN is repeated eagerly; a connection that was accepted is waited for, since a busy or paused store will
answer on it.

We wanted an idle client to be silent. But an idle client is exactly one that is waiting to hear of a
failure, and cannot tell a quiet log from a dead member. Pings therefore slow from 100 ms after a request
to about one a second. That costs 0.03 to 0.04% of a core (for the embedded store, its server's share
included).

## Trust

Names and values carry tags under the job's key, so etcd need not be trusted with them. The name's tag
is part of the key, so a stranger cannot take a name first. One who can *delete* from etcd can still make
late readers miss an entry; only keeping strangers away from etcd prevents that. An entry that has been
overwritten stops its reader's log for good: skipping it would let two ranks fold different logs.

For the same reason a client refuses an embedded store that comes back without its file.

## Figures

`cargo bench -p graywire-store -- 1024 3000`: all clients in one process, on loopback, on 32 otherwise
quiet cores. Each time runs until the last client has read; median, with the worst in brackets. (3,000
was the most tried: one process holding both ends runs out of descriptors before 4,096.)

| | Embedded, 1,024 | Embedded, 3,000 | etcd x 3, 1,024 | etcd x 3, 3,000 |
|---|---|---|---|---|
| Connect all and read one entry | 369 ms | 522 ms | 125 ms | 1.6 s |
| One append | 22 (29) ms | 73 (97) ms | 6 (8) ms | 12 (16) ms |
| 64 appends at once | 50 (74) ms | 152 (198) ms | 63 (73) ms | 487 (533) ms |
| One append after the server or leader restarts | 70 (76) ms | 227 (246) ms | 1.6 (1.8) s | 2.6 (8.6) s |

- We expected the embedded store to beat etcd on one append. It does not: its one thread takes about
  22 us a client, while etcd uses every core. It wins on bursts, since entries share a sync and a message.
- etcd's cost grows as entries times watchers, so the protocol above must keep the log short, and a large
  job should not have every rank `wait_all` for every other.
- Losing etcd's leader costs its election, 1 to 2 s by default. We did not find why one of three runs at
  3,000 clients took 8.6 s.
- An append into a connection that has become a black hole is read back in 204 to 220 ms.
- With nftables dropping all of the store's packets for 2 to 4 s, 100 clients had all caught up within
  31 ms (embedded) and 56 ms (etcd) of the command that lifted it returning.

## Where the embedded store runs

At first it ran on a thread of whichever rank came first, and another rank took over its file if that one died.
That covers a kill and not a pause: the [audit](audits.md) paused a rank past the deadline, and in 9 of 32
runs all the others were fenced. The PyTorch backend had its own process for the store, written in Python, which
nothing restarted. Both are now one *keeper* (`crates/join/src/store_daemon.rs`).

The difficulty is that a Rust library has no program to start.

| Option | Verdict |
|---|---|
| `fork` with no `exec` | The child keeps a copy-on-write image of the trainer, and any lock that another thread held |
| Embed a second program, as the switch's is | Every user's build would run Cargo again and compile tokio twice |
| Run the caller's own program again, and take it over in an `.init_array` constructor | Used until fa5cb70. It put a constructor and `LD_PRELOAD` into every user's program, and its `fork` relied on no other constructor having started a thread |
| Run `graywire store`, and fail if there is none | A Rust program would not work until something was installed |
| Run `graywire store` if one of the same build can be found, and otherwise use a thread and say so | Chosen. Python always has one. A Rust program without one is back to the first design, whose fault costs time and never a right answer |

Ranks restart the keeper, and not a supervisor of its own, since whoever kills one process
called `graywire-store` is likely to kill both. A rank does not hold the log's lock while it starts one, or a pause
just then would be the old fault again; so several may start at once, and all but one exit.

### A busy disk fenced every rank

`pausing_the_rank_that_started_the_store_fences_no_other` once failed, with all ranks fenced, while eight builds shared the machine. A step that fails needs two
writes in turn within the margin, there 250 ms, and each waited for `fdatasync` in `/tmp`. Under that load we timed 584 syncs: the median was 0.3 ms, and two took
over 250 ms, one of them 638 ms. With syncs slowed on purpose the test fails in the same way. We cannot prove that this was the one failure's cause, since
a store that got no processor for 250 ms would look the same. A checkpoint would do to a real job what the builds did to the test.

A job on loopback cannot outlive its machine, and the page cache outlives a killed store, so such a job's store no longer syncs. A job that spans machines
still does, since its other ranks have acted on the log. Keep its `TMPDIR` off the disk that takes checkpoints.

### A close removed a live job's store

In a job that spans machines, the master's last rank removes the store's files once all ranks have left, so that the next job with that key does not find the old log.
It counted the entries `left/RANK`, which outlast the process that wrote them. An audit closed and replaced ranks 1, 2 and 3 in turn and then closed rank 0, which removed the
store, and the survivors never recovered. Now a process also writes `closed/member/INCARNATION/RANK`, and the files go only if the latest process of every rank has done so.
`left/RANK` stays for the doctor, which has no incarnations. Leaving removal to the store daemon would be less code, but it waits 2 s for clients to reconnect, and a job started again
within that time would join the old one. The daemon still removes the files whenever the last rank cannot tell that the job is over.
