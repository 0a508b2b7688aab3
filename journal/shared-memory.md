# Shared memory between the ranks of a server

## The problem

Eight ranks must fold their inputs before anything crosses the network, and all must read the result.
The usual way is one segment that all write, with locks or flags. But any rank here may be killed or
paused at any instruction, and a paused one wakes later and carries on. With a common segment, that
rank can hold a lock for ever or scribble on a retry. And the memory must be bounded, private to the
user, and gone when the job is.

## Options

| Option | Why not, or why |
|---|---|
| One segment for the server, made afresh in every epoch | Safe against a waking rank, but each failure pays for all its page faults again, and someone must create, name and remove it. Not built |
| Unix sockets that carry the payload | Two kernel copies of every byte, and each result goes seven times. Not built |
| **A file for each rank, which only it writes** | Nothing is shared and mutable, so there is nothing to repair after a death. It needs an account of loans. Chosen |

Each file is a sparse memfd, passed over an abstract Unix socket, so no name is ever left behind.
Neighbours get a read-only descriptor. Inputs were at first all copied into it too;
large ones are now read in place, as `crates/engine/src/group/offer.rs` explains.

## Decisions inside that

**A loan ends when the borrower returns it or exits, and not when it is replaced.** The first sketch
reclaimed a rank's loans when its successor connected. That is a wrong answer waiting to happen: the
old process may be paused halfway through copying a *committed* result out of our heap, and would
finish with whatever had overwritten it and return OK. A test holds the rule.

**Returns wake nobody.** A sleeping lender allocates nothing, so it can learn of them when it next runs.

**Size classes, never split or merged.** The file is up to 1 TiB of address space, and only touched
pages cost. Blocks are reused last-freed first. The weakness of classes is a job that moves from size to
size and keeps each one's peak, so warm blocks are given back beyond 1.5 times the peak in use, and
after 15 to 30 s unused. A test walks 16 MiB through 24 sizes and holds the file to 32 MiB.

**Huge pages did nothing.** Collapsing the heap into 2 MiB pages gave 234 ms against 228 ms for 16 x 1
ranks and 88 against 80 for 2 x 8 (64 MiB, AMD EPYC, one run each). The caller's own buffers are as
large, and stay in small pages. It was not kept, though a rank that is alone in its server later gained 3%
from them ([direct-speed.md](direct-speed.md)).

**Who drives.** A call handed to the engine's thread costs two wake-ups, and in a virtual machine those
cost the waker too. So a blocking caller takes the loop over. The thread sleeps on an epoll set that
holds only the real one, and the caller mutes that single entry: the handover is a few system calls and
wakes nobody. The alternative, a lease that the thread sleeps out, would have left relays unattended
after each call.

## Noticing an exit

A socket's closing is the signal, since it works across PID namespaces and machines alike. Its flaw is
`fork`: a data loader's workers would keep a dead rank's sockets open. A pidfd cures that only on one
machine, so a `pthread_atfork` handler points the child's copies at `/dev/null`. The first version
missed the embedded store's listener, which a child of the serving rank would have kept bound; the
test now forks in that very rank.

A lifeline to the next server covers the loss of a whole server's processes. Its handshake is
asymmetric on purpose. With a symmetric one, a stranger could connect to two listeners, relay each
one's proof to the other, and hang up: two forged deaths.

## The embedded store's host

If rank 0 served it, rank 0's death would leave the survivors Fenced rather than Failed. Instead every
rank on the master's machine waits for a file lock, and the winner serves the same file on the same
port. What remains: while the serving rank is *paused*, nobody can settle a failure, so a pause past the
deadline fences the others too; and a job that spans machines loses its store with the master's
machine. Use etcd, or a store in a process of its own, where that matters.
