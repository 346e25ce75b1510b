# A weekly row counted in the week before

**How it showed.** Weekly peaks of 10 and 900 came back as 900 and 900, complete.

**Cause.** The source got slots of 168 s. Monday began inside one, and a reading counts from its slot's beginning.

**Fix.** A new source's period divides a minute.

**Test.** `TestAnImportClaimsNoTimeThatItHasNotSeen`, in the story of a weekly row.
