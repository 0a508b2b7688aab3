# The embedded store needs no directory

## The problem

Graywire did not start in six ordinary set-ups in which Gloo does. Three had one cause: the ranks on the master met in a directory
under `TMPDIR`, by file locks. Containers with a `/tmp` each never met, a read-only one was refused, and so was an empty `TMPDIR`
([Y6](bugs/Y6-an-empty-tmpdir.md)). The wait for a lock could not be called off, so each rejoin leaked a thread
([Y4](bugs/Y4-a-thread-for-each-rejoin.md)). Because a cleaner may remove that directory, there was also a marker socket, a gate, a sweep
and a way to make it all again: 793 lines with the daemon. The rest are in [Z203](bugs/Z203-set-ups-in-which-gloo-starts.md).

## Options

| Option | Why not |
|---|---|
| Try `/dev/shm`, `/run` and others in turn | Containers have their own of each |
| Tell containers apart as machines | They would then need a key and use the network, and one machine's ranks would share no memory |
| Let the daemon own an abstract socket | When it is killed, a replacement finds no job, and the port may be taken before the restart |
| **Let every rank hold the store's sockets and log, and pass them to each daemon** | Chosen |

Ranks that share memory already meet on abstract sockets, so a network namespace and a user are now the only meaning of "one machine".
The name and the port last as long as any rank does, even a paused one, which is what the marker was for. A rank can bind the port and
then tell it. A job that spans machines still keeps its log on disk if it can, since it may outlive this machine's processes.

**The price:** another user who guesses the name of a keyless job's socket can take it first. The ranks then go on to the next name, but one who
keeps taking and dropping it can keep them apart. That is a denial of service, and no wrong sum. Random names with an election by
`/proc/net/unix` would resist it, but that file can skip a line while sockets close, and two ranks would then each found a store.
That election is now used, but with a random name only if the usual one is taken ([BU9](bugs/BU9-another-user-keeps-keyless-ranks-apart.md)).

**What failed:** the daemon first took its sockets before it forked, and the handler that hides a rank's descriptors from its children closed them.

## The store's port

A launcher reserves `MASTER_PORT`, and not the one after it. To take only `MASTER_PORT` would break scripts that also use PyTorch's store
there, and firewalls that were set by the documents. So the next port stays the first choice, `MASTER_PORT` is the second, and a new rank dials both.
A neighbour that starts later on the next port is still refused; `GRAYWIRE_STORE_PORT` avoids that. Under torchrun and PyTorch the port is a free one.

## A master that calls itself `localhost`

With no key this is still refused, and the error now gives the remedy. PyTorch's store listens on every address, so to believe it
that such a job spans machines would let a stranger join every job that is started as PyTorch's tutorials do.

## etcd

A job's keys stayed for ever. To delete them at a clean end would miss every job that is killed, so each launch's keys have a lease of a day,
which any client renews every ten minutes. It is granted by the first write that finds none, so that a start costs no more writes for each rank.
