# X1301: Padded checks leave small messages without a path

**State:** mended.

**How it showed.** Where every working path between two servers lost large packets, one large message stopped the small ones too, votes included. That was 106 of 1,200 random
states of pairs of NICs. It came with the fix of N8.

**Cause.** There was one search for each peer. Once its checks were padded none was answered, and small messages were steered by the same answers.

**Fix.** Messages of a size that has failed get a search of their own, and smaller ones keep to theirs. Sizes are classed by powers of two, so a peer has six searches at most.
That still stranded a message if a path's limit lay between it and a larger one of its class, in 11 of 600 random states. So a search's padding shrinks to the smallest message that waits for it, and its checks
are sent afresh; without that second part, 34 of 3,000 still failed. With it none did.

**Test.** `crates/multipath/tests/pairs.rs`, which takes more seeds from `SEEDS`.

**Cost.** A peer that loses large packets may be sent checks of several sizes.
