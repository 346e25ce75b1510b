# Series are weighed, and patterns priced

Outside tests of 0db567d4 killed nodes in eight ways, all within the stated limits. Series were counted and their bytes were not, though a list of 44 kB
may unpack to 32 MiB. The rule is now that no node unpacks series, or compiles a pattern, before it has the memory.

## What was tried

**Reserving a write's unpacked size on each replica** was the first plan, and it was dropped on paper. A replica must apply what two have voted for, and a
start must apply its whole log, so neither can refuse. Waiting for a flush there would hold up the shard's barriers. Instead a dictionary that finds no room keeps the list packed.
Applying then needs no memory beyond what was sent, whoever sent it: a write, the log, a peer, or a file that was set aside. One rule replaced four that were planned.
The price is that each question unpacks such lists again, so they count at their full size towards the next checkpoint.

**Counting unpacked bytes in every fact's weight** would have tripled the weight of a usual scrape, whose list repeats the one before and is never unpacked.
`scrape.Burden` adds only what has shrunk more than sixteen-fold. `scrape.Weight` stays, since the binary write states it.

**Choosing a page's length beforehand** cannot work: a band's directory does not say how often a list changes, nor how many series a part of the day has.
So `Scrapes.First` builds scrapes until they are heavy enough, and begins again with a quarter of them if their series pass 96 MiB.

**Reserving a band's names** is not enough, since 0db567d4 may have written a band with a gigabyte of them, which a backup must still read. Long texts are streamed, and only
the member's own series are kept. The format is unchanged.

**Flushes, merges and repair** run on as many workers as there are cores. They take turns once they hold 16 MiB of series, so the peak does not follow the cores.

**A profile of 700 bytes took 110 MiB.** The guess was the size of its classes. It was the one-pass form of Go's regular expressions, which copies a class for each step.
An empty group in front rules that form out, and the three nodes of that test went from over 1 GiB to about 80 MiB. Counting a compiled profile in each target's size was
rejected, since 40,000 targets mostly share a few patterns. A site's different patterns are counted once.

## Results

Peaks of anonymous memory on the worst of three nodes, in one run each. All but the fourth were killed at 2 GiB before.

| case | peak, in MiB |
|---|---|
| the names of metrics after 45 days of churn | 512 |
| a node returns after a day of long series | 321 |
| a question by a label of 1,500 bytes, which gets 413 | 790 |
| three backups of a day of long series | 551 |
| 1,000 waiting questions with large patterns | 287 |
| folders that 0db567d4 left with 1 GiB of series in their logs: a start, a question and two backups | 726 |
