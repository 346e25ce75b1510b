# A take-back ignored the listing that it was made from

**Found by** a tester of the fixes to writes, at 25c83aa.

**How it showed.** An administrator edited a listing and applied it with `take_back`. A true retraction from between the two was erased, and false readings were complete.

**Cause.** `machines apply` discarded the file's `inventory`, and the client took the version at the time of sending.

**Fix.** The file's `inventory` is its `seen`, if it takes something back. A `seen` above the present version, such as one from before a restore, gets 409.

**Tests.** `TestATakeBackGoesByTheListingThatItWasMadeFrom` and `TestNothingIsTakenBackByAVersionThatIsYetToCome` failed without the fixes.
