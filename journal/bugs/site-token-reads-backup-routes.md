# A site's token was not refused where the manual says so

**Found by** an outside test of tokens at 0db567d4.

**Showed as.** The routes for backups gave a site's token its own readings, and `/v1/labels` gave 200 for a `match` that
named another site. Nothing of another site was shown.

**Cause.** Those routes lacked the checks that the others have.

**Fix.** All three give 403.

**Test.** `TestASitesTokenIsRefusedBackupsAndTheLabelsOfAnotherSite`.
