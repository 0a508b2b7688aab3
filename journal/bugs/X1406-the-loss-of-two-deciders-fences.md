# X1406: Healthy ranks are fenced when two of the three deciders are lost in mid-commit

**State:** partly mended. From five servers on, any two may be lost, and up to four; so may any two ranks of a lone server. The loss of half of the servers is impossible to mend. Two other cases are open.

**How it showed.** Of seven servers, the first and one with a witness are killed while a call commits. A rank that has voted gets Fenced, though it and the store are well. The call's end may stay unknown, and then only `resync` goes on.

**Cause.** The lost witness may have accepted the lost root's proposal and told its caller OK, or may have refused it. What the others know is the same either way.

**Fix.** Survivors that know of no proposal cannot say OK, since a lost member may never have made the call. So if they are to settle it after any f losses, f + 1 members must know of the proposal before one says OK.
There are now five, seven or nine deciders, each on a server of its own, and a call commits once most have accepted it (`outcome/participant/majority.rs`). Each witness tells the root and a few of the others, so that no rank learns of a commit later than the last did before.
When the witnesses told only the root, a step of 0.40 ms among four servers took 0.43.

Refusals that are final would not do: of three survivors, one could accept and two refuse. Nor [did they for three deciders](X4901-one-lost-witness-and-a-late-proposal.md). So an overdue call is settled by Paxos. Its rounds are to commit and to fail by turns, and so need no leader, and its promises travel in the evidence.
A close's cause likewise needs most of the deciders. The store is not used as an arbiter, which would have helped neither etcd nor the loss of its own host.

*What no design avoids.* Let half of the servers be lost, and the store with them or be one that forgets. Each half, cut from the other, sees just what it would if the other were dead. If both always answered OK or Failed,
the proof in [X1407](X1407-the-loss-of-the-first-of-two-fences.md) would give a split, with the halves for its two sides.

*What is open.*

- Two of the three deciders of a job of two to four servers, where they are only two ranks and their servers run on. Five deciders were tried for three and four servers, some of them second ranks of a server. That settled every pair of ranks at every hop.
  But a witness then needs two hops and not one, and a gray first link that cost four servers' short call 1.10 cost it 1.22, which breaks P3. Hosts alone also missed a link that they had found, as [X3](X3-large-frames-and-hosts-alone.md) lets them. It was not kept.
  With two servers, one would have most of the deciders, and its loss would undo X1407.
- Five of the nine deciders of a job of eleven servers or more. Of 512 servers, ten that are lost at random in the same commit include five deciders once in 9 million times, where they included two of three once in 980.
  A run of consecutive servers must be half of the job. To close the gap every server would have to decide, at two more passes over the tree in every call.

**Test.** `crates/engine/tests/job/majority.rs`, which loses every pair of ranks and minorities of the deciders at each hop, by exit, by silence, and with the store; its `known_issue_the_loss_of_five_deciders_of_forty_servers_fences_nobody` and `known_issue_the_loss_of_two_deciders_of_four_servers_fences_nobody` show what is open.
`crates/engine/tests/model/majority.rs` explores three deciders through three rounds, and walks at random with five and nine; the walks caught each of four mistakes that were planted in the rounds.
With real processes, the outside check's `two-of-five` fenced nobody in 16 losses, on a seed on which it had. The campaign's judge excuses a fence only if most deciders were lost, and so has become stricter.

**Cost.** With five, seven or nine deciders, every call takes 10, 22 or 38 more small messages, of which the root handles 6, 10 or 14. A witness returns one hop later, and may be the slower for it. A close that goes round the store is sent to every member by up to nine ranks, not three.
A commit message and the log's evidence have changed.
