# Calendar steps

A site's day ends at its own midnight, and months differ in length. `step=1d` from a local midnight is an hour off for half
the year. But every scan, cache and kernel takes a grid of one width.

| option | verdict |
|---|---|
| a grid of arbitrary edges in the scan | the only one with a single state of each source. It puts a search where the hot loops divide, for a rare question. Not built |
| ask by the hour, and join the cells | wrong for percentiles, for `over=avg`, and for `missing`, since a gap counts in each bucket that it may lie in. Kathmandu would need quarters of an hour |
| one question for each bucket | right, but a year of days takes 365 |
| **one question for each run of equal buckets** | right for every reduction. A year of days takes three to five, and most ranges one |

The pieces share one plan, so they have one inventory and the same groups. The totals cannot be added up from them, since a gap on an edge would count twice,
so they take one more question. That is asked first. Holes only shrink, so its reports cover every hole of the cells, and `complete` is never too kind. Asking
until two rounds agree was dropped: a range that ends now changes 6,700 times a second.

The pieces were first asked one by one, which across data centres cost a round trip each. Now up to 16 go together after the totals, so any such question costs two.
Sending the totals with them would make it one, but a cell could then have a hole that the reports, read a moment later, no longer name. Comparing the stored counts afterwards does not
prove that they agree: a mark changes holes and stores nothing, and one piece's later state can make up for another's earlier one.

For 40,000 sources and 30 days by site, a fixed day in UTC took 29 ms, and Chicago's day 130 ms. Both are one piece. The difference was not profiled; the calendar's answer is decoded and spelled by
the JSON library, 40,000 reports included, and not by the renderer. The binary encoding has no edges, so it is always JSON.

`time.Date` does not promise which instant it gives for a midnight that is skipped or repeated, as in São Paulo and Havana. So the start of a day is found from the zone's
transitions. The test compares that with a walk through 500 days in seven zones, one of which skipped a whole date.

`1d` stays 24 hours without `tz`, since released programs send it. With `tz` it follows the calendar, since nobody names a zone and wants the hour's slip.
