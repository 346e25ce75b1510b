# The promises, checked on the fourth version

A tester who had written none of the code recorded 382,176 requests to 0db567d4, in 11 runs on 3 to 12 nodes. Beside kills, pauses and cut links, the faults were 128 slow, full, read-only, failing or hung disks,
33 faults of zones, 15 splits or pairs of nodes down, 28 wrong clocks, and 31 faults during a conversion. Several runs crossed midnight. **No record has a lost reading or a wrong figure.** The checker caught planted errors in partial answers, agents, scraping and relays.

| promises | comparisons | result, and what is left |
|---|---|---|
| saved; once | 7.9 M; 15.4 M | held |
| verdicts; the right source; late requests; shortened holds | 34 k; 114 k; 238; 125 k | held |
| declarations; honest, bounded, monotonic and narrowing answers | 52 k; 1.5 to 3.5 M each | held. Tightness was not judged |
| never silently wrong | 4,837 partial answers | held |
| one fault; declarations go on | 168 k; 1,738 | [one refused reset](bugs/reset-fails-beside-full-disk.md). Elections were not timed |
| recovery; membership | 321; 13 changes | held |
| clocks | 22 wrong clocks, 6 jumps, and probes | **broken:** [slow clocks](bugs/slow-clocks-reopen-past.md) and fast ones, found by reading. No jump lasted until it was believed |
| retention; resets | 11 k; 404 k | held |
| backups; restores | 670 k; 11 restores | held. Restored holes were not compared |
| agents, and their changes | 3,579; 25 k | held, by site only, and with no live clone |
| the upgrade from the third version | 3, with killed conversions | held, on small files |
| series; scraping; relays | 3.0 M; 18 k; 61 k | held, with no quota or full spool |
| kept facts | 2,441 readings after two restores | held. Receipts were not tried |
| import; copy | 12 k; 31 copies | held |
| corrections; acting; alerts; years | 1.0 M; 1.0 M; 13 k; 193 k | held, with no replacement |
| nights | in a folder only | no S3, prune or `verify` |
| access | 10,508 uses of revoked tokens, 2,092 replies to sites' tokens | held. Nodes' keys were not checked |
| limits and overload | 5 limits; 150 and 900 wide askers | held at 150. At 900 small questions got 429, but all shared three busy cores |

Not tried: hourly merges, the conversion of large files, and a failed sync before a power cut. One lead: a node that starts on a disk where it cannot create files calls its sound Raft state damaged, and sets it aside.

## Again, at d8c128c0

Another tester recorded 183,831 requests in six runs on 3 to 6 nodes, with the same faults. It also compared 19,440 queries and 6,100 expressions with an exact model of the manual's bounds, on 168 random archives.

| promises | result |
|---|---|
| saved; once; bounds; series; one fault; backups | **broken** by [labels that hardly compress](bugs/container-ids-give-wrong-complete-total.md), with no fault. That came with our accounting of memory, and no load had such labels |
| narrowing | **broken** [in the last digit](bugs/late-reading-leaves-delta-bounds.md) of `delta` and `rate`. Tightness held in 17,000 cells |
| limits and overload | not judged, since clients and five nodes shared three cores |
| all others | held. Clock jumps, clones, quotas, full spools, S3, prunes and nodes' keys were not in this load |
