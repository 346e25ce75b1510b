# A refusal changed answers, and kept the inventory's version

**Found by** seeds 9100067, 9200382 and 9200463 of the seeded world.

**Showed as** a complete cell that became a tail, under the same `inventory`. The answer did name a late description.

**Cause.** What a producer could not declare at a full quota gives its site a tail. That is no change of a machine, so it did not count as a version. But the manual tells users to keep the version with a report, to notice corrections.

**Fix** (`Draft.changesRefused`). Such a tail's beginning, change and end each raise the version.

**Test.** `TestARefusalRaisesTheVersion`.
