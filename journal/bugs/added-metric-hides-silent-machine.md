# A metric that a second copy added hid a silent machine

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 20, where one copy gives 20 to 120.

**Cause.** The added metric's tail ends at the machine's last scrape, and not with the range.

**Fix.** A copy [fills no such tail](copy-leaves-tails-unfilled.md) any more, so the total is a hole. That tail still ends too early, so the silent machine alone has a complete 0, which has no test yet.

**Test.** `wider-selectors`, in `TestKnownIssuesOfTheCopy`, fails if the tail is filled. Only the script has shown this very case.
