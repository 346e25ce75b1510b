# Machine ids in blocks

**Problem.** A page of the store holds 64 sources of a shard, in the order of their machines' ids, and a scan pays for
whole pages. Ids were given one after another. A benchmark declares whole sites at once, so it never saw what real agents
do: they declare themselves one by one, ids of different sites interleave, and a site lies on every page of its shard.

**Counted** by `TestASliceLiesOnFewPagesHoweverItsMachinesArrive`: 300 sites of 133 machines on 48 shards. It works out
the pages from the ids, and does not time a scan.

| | pages a slice lies on | ids taken |
|---|---|---|
| all in one declaration, before and after | 3.0 | 39,900 |
| 30 at a time in random order, before | 14.0 | 39,900 |
| the same, with blocks | 3.0 | 76,800 |

**Options.** Only the last was built; the others were reasoned.
- *The store orders sources by slice.* It would mend old archives too, but the store knows nothing of the inventory, and
  its files, index, pulls and merges all rest on the order of ids.
- *Work the id out from the slice's number and a place in it.* No new field, but ids are never used twice, so a slice whose
  machines come and go would run out, and the ids of format 1 are in the way.
- *Blocks of 64.* Pages are packed, not aligned to ids, so each block straddles two: five pages for this site, not three.
- *Blocks of 256 for every slice.* Two tables are indexed by id, at 12 bytes together. 20,000 sites of one machine would
  take 61 MB, and terms can make a slice for each site and shard.
- **Chosen: 256 for the first 4,096 slices, and doubling for later ones.** Ten times the federation has about that many. Spare
  ids then cost at most 13 MB, and one id for each machine. 64 or more machines that arrive together take exactly
  their number, so an inventory that is declared in bulk stays dense.

**The trap.** Expiry took "no machine has this id, and it is below the last" to mean that the machine had expired, and
so that its broken limits could be forgotten. A spare id is below the last too, and on a node whose inventory is behind
it may already have readings. `hasGiven` tells the two apart.

**What it does not mend.** Machines of an archive that was filled before keep their interleaved ids. Answers are the
same; questions about one site read more pages.
