# A metric that a second copy added hid a silent machine

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 20, where one copy gives 20 to 120.

**Cause.** The added metric's tail ends at the machine's last scrape, and not with the range.

@added-metric-hides-silent-machine
