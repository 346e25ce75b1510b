# Few nodes for a wide question, and even load

## The question for separate machines

Rates of large clusters have been computed from the processor time of nodes that shared four cores. **Does a saturated cluster that has grown from three founders reach those rates,
or does the network end them first?** One host cannot say: its nodes share caches and wake each other, and have no network. The smallest cluster that can is 48 machines of one core, and three that ask.
