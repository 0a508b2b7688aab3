# Why hosts were late for gray links at size

**The question for separate machines.** Among 4,096 ranks [16 gray links of 75 were left within 2 s](beside-gloo-at-size.md#2-gray-links-among-4096-ranks-missed). What kept each of the others from being tested, and does `7b8df9d9` do better on the same shape?
One machine does not show it: 16 servers on 16 cores left 18 of 18 within 313 ms. Its links add no delay, and a probe costs a tenth of what it does through a tunnel. So the run is 31 and 61 servers on 16 machines of 4 cores, with every prober traced.

**The second question.** The trace showed five causes. Does mending them leave the links on the same machines, and what does each gain?

**The third question.** Does the final code hold among 1,032 ranks on machines of the large run's shape, with a sick switch too, and how many cores does a server need for the 200 ms? Seventeen machines of 8 cores give 129 servers one core each.
