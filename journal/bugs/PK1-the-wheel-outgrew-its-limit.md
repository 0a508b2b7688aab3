# PK1: The wheel outgrew its limit

**State:** mended.

**Found by.** Running `scripts/package`.

**How it showed.** It refused its wheel, of 10,545,639 bytes. So `scripts/test-versions` and `scripts/test-frameworks` could not build one either.

**Cause.** The fixes since 7c2265bb, whose wheel was 1% under the limit.

**Fix.** The whole program is optimised at the link, which alone gave 10,066,429 bytes. More of the tools are compiled for size, which gave 9,738,118. Later fixes took it to 10,182,200. With the store, the join, the control channel and TOML's parser compiled for size too, it had 9,819,453.

**Test.** `scripts/package`.

**Cost.** A build takes about 8 minutes on a busy machine, where it took 5. The wheel's speed was not measured.
