# 4,096 real ranks in direct mode

## The question

At `c8ec037e` a job of 512 servers of 8 real ranks never started. Retries now back off, the store is behind a tree, and so are failures and shrinks. The simulator passes at that size,
but it has passed before while the real job did not. One machine of 32 cores holds a few hundred real ranks, and the old faults began at 512 to 2,048.

With default timers and a deadline of 5 s, do 4,096 real ranks start, step with no failure, lose a server with one outcome and the right name, recover, and shrink? How do the store's bytes and the busiest rank's frames
grow from 1,024 ranks to 4,096? If something breaks, what breaks first?

The smallest cluster that holds them is 16 machines of 8 cores, with a network namespace for each server.
