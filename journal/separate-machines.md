# Format 3 and the storms, on separate machines

## The questions

One host of 32 cores holds only three full nodes. They share a disk and talk over loopback, and the agents take their cores. The third version's
[worst failures](full-size.md) showed only on separate machines. So these are open:

1. Five nodes were still overloaded a minute after 40,000 agents had returned from 980 hosts. How few source hosts show that on 4ed53717, and is it gone now?
2. What do six nodes with TLS answer from 52 billion readings, through a kill, a cold return and a freeze? Where does their time go?
3. Does every acknowledged reading survive real power cuts, under load and during a conversion? One host can only simulate those.

The smallest cluster for that is six machines of four cores, and enough others that the clients' own waits do not count.

Four source hosts did not show the first: the third version recovered in 20 s. So their number is raised in steps, with the earlier run's distances and loss, until it shows.
