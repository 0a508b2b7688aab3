# X3: Hosts alone miss some losses of large frames

**State:** open. It has been seen only on models, and has not been traced.

**How it showed.** Loss of 30 to 100% of large frames alone, going down a busy link of 100 Mbit/s, was never found. And beside a working link that was out, rails that passed checks of 1,024 bytes and lost anything larger delivered nothing in 1.5 s.

**Cause.** Unknown.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None yet.
