# A full disk stops a relay whose link is up

**Found by** a test of the clients at 0db567d4.

**Showed as** 503 until the disk had room. The relay's spool lay on a small tmpfs that was then filled, and scrapes came in several requests each. Behind a real Prometheus nothing was lost afterwards.

**Cause,** by reading. The parcels of open scrapes fill the one MiB that the spool's log can use again, and the requests that would free them no longer fit.

**Open.** No fix has been tried, and it has no test yet.
