# A sample of half an hour ago counted as the present

**Found by** an outside test of 448d370c.

**Showed as.** An exact 500 from an exporter whose source had stopped, and which gave its last sample with that sample's own time.

**Cause.** An agent's or a relay's own scrapes ignored such times.

**Fix.** The value is unknown unless its time is [within a hold of the scrape](../failed-collectors.md#samples-with-times-of-their-own).

**Test.** `a sample whose own time is not the present is unknown`, in `TestAnExportersOwnWord`.
