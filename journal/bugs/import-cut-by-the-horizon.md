# An import left out what the horizon cut, with status 0

**How it showed.** Most of a year's file was left out of a new cluster, whose horizon could then no longer move.

**Cause.** Expired rows were only counted in the summary, after the first machine was declared.

**Fix.** The import stops before its first change, and names `lacuna retention set` and `--skip-expired`.

**Test.** `TestRowsBeyondRetention`.
