# Whole steps beside Gloo's on many machines, and gray links among 4,096 ranks

## The questions

One machine holds four of the user's servers, and its links have no delay, queue or stall of their own. So only separate machines can answer these:

1. Does a step of 2 GB stay level from 16 servers to 64, beside Gloo's on the same machines, and through a gray link and a lost server?
2. Do 4,096 real ranks, with every detector on and buckets of megabytes, leave 99 gray links in 100 within 200 ms, and outlast a sick switch and a lost server in one run?

Sixteen machines of four cores go first, to show cheaply what to mend. [Five hundred](where-the-time-goes.md) cost thirty times as much.
