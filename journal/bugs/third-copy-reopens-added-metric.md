# A third copy made an added metric unknown again

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 20 lost both its bounds.

**Cause.** Two tails with other labels barred each other.

**Fix.** A listed target is the same one if it differs only in labels that some series override.

**Test.** The varied histories of `TestRandomHistoriesOfRealTwins` failed so before.
