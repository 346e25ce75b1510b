# `lacuna holes` said "Complete" where `lacuna query` lacked readings

**Found by** using a federation of 40,000 machines at 448d370c. That run was not repeated, so either cause below may have been its own.

**Cause.** `holes` asks about the readings in the range, and `query` about the level. A level also rests on the hold before the range, and on the pauses of a stream without a hold.

**Fix.** `holes` asks about the level too. Its table lists the earlier holes in place of "Complete", and a note names streams without a hold. Its JSON, CSV and exit status are still about the range.

**Test.** `TestHolesNamesWhatLeavesALevelIncomplete`.
