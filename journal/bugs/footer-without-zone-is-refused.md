# A footer that only looks like a zone stops an import (open)

**Found by:** A tester of the importer at 52bbb4b4.

**How it showed:** Files in UTC with a footer such as `Source: MET Norway` or `Power in kW at the CT clamp` are refused until `--timezone UTC` is given. Nothing is stored.

**Cause:** Remarks under the rows are searched for zones, and these words are also zones' names.

**Fix:** None was tried. A narrower search risks storing local times as UTC, which is worse than the stop.

**Test:** `e2e/known/scripts/import/footer-without-zone-is-refused.py`, which is expected to fail.
