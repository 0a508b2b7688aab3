# Where the main job's time goes

## The question

The main job is 512 servers of 8 ranks and 8 NICs, which sum 2 GB of gradients in each step. No real job of over two servers has summed more than 25 MiB a step, and none of over 1,000 ranks more than 64 KiB.
One machine holds the memory of four such servers, so only separate machines can say whether a step stays level as servers are added, what the servers spend it on, and who is last.

The smallest cluster that holds it is 512 machines of 3 cores and 12 GiB, with the step in four parts. Sixteen went first, to find cheaply what breaks.
