# The web page: charts drawn on the node

**The problem.** The page has to be inside the program, with no network and no build step, use a
well-kept chart library, and leave no copied or generated JavaScript in the repository.

## The chart library

| option | result |
|---|---|
| uPlot or ECharts, through a Go module that embeds it | The first choice. None was found for uPlot, and the three modules found that carry ECharts could not be fetched at the time. |
| `gonum.org/v1/plot`, on the node | Makes an empty program 9.8 MB, from 11 modules. |
| **`go-analyze/charts`, on the node** | 3.8 MB, from 4 modules. Its SVG can carry class names instead of styles, so the style sheet paints it in both themes and the policy needs no `unsafe-inline`. |

The page asks `/v1/query` and posts each series that it shows back to be drawn. Letting the drawing
endpoint run the query would save that round trip, but the charts, the totals and the CSV could then
come from different states of the archive. The cost is that hovering and zooming are our own code.
The library's ticks divide a range evenly and its grid lines have inline styles, so we supply those too.

The heat map is a canvas of rectangles: 50,400 for a week of 300 sites.

## What looking at it changed

The first shading was designed on invented data, in which holes were rare. On the simulated federation
nearly every site-hour has some gap, so the charts were amber from end to end and the heat map was one
tint. Shading is now faint unless a tenth of a bucket may be absent, and the heat map's scale is
logarithmic. A translucent blue band over amber came out grey, so the band is nearly opaque.

By default groups get a chart each, because gaps and tails of several series cannot be shaded in one. They are
sorted least complete first, and keep their places while live: otherwise a site would move out of
sight just as its backlog arrived.

## Speed

Six nodes on one 32-core machine that was busy with other work, 40,000 machines, 300 sites. Headless
Chromium without a GPU, a new tab each time, from navigation until charts, heat map and sources are
all shown; median of five, in two runs.

| view | ms, load average about 120 | ms, about 65 |
|---|---|---|
| every site, the last hour | 476 | 305 |
| every site, hourly, a week | 481 | 387 |
| the same, with the holes of the largest site (3,173 sources) | 504 | 473 |
| all 40,000 machines by machine, the last hour | 1,560 | 1,282 |

Only six charts are drawn at first, and fifty sources listed. The last row is the worst, because the
page fetches all 4.8 million cells to choose the six.

## The range, and the caption

Both ends of a relative range used to move back to a whole step, so that buckets stood still and the last was full. With a
step of a week that dropped up to six days, the newest ones. Moving both outward to the step drops nothing, but adds up to a
week that was not asked for, and can reach expired days. The command now answers the range as given. The page moves the ends
outward by a fiftieth of the range at most, which for an automatic step is usually the whole step. The price is a last
bucket that is still filling, and says so. In the demo its band doubled every chart's scale, so it no longer sets one.

A caption summed its buckets' missing readings: 240, under a total of 8. A second question with one bucket would give the
right figure, but from another state of the archive than the chart. So it counts incomplete buckets.

## One scale

With a scale each, a site of 750 jobs and one of 5,000 drew the same line. The charts of a metric now share a scale by default.
The price is that a small site's band is a pixel or two high, and that one site's outage stretches every chart, so scales of
their own remain as a choice. A shared chart drops the shading and keeps a translucent band for each line; twelve hues is
where neighbours stopped being easy to tell apart.

The node used to choose the scale. To share one, it would need all the series in one request (30 charts of 20,000 buckets
are far over the 4 MiB limit) or a second round trip. So the page chooses it and sends two numbers.

## Touch and keyboard

A tap showed nothing because a finger sends `pointerleave` as it lifts. At 360 pixels a chart has under two pixels a bucket, so
no tap can pick one: the box of figures has Previous and Next, and a slide reads instead of zooming. One class gives that, and the
keys, to the charts, the heat map and the shards. Each is a single stop for Tab; a button a site would be 300 stops.

The refresh dropped the focus because it replaced any list that had changed, and a live list always has. Focusing the new
button would still lose a press that straddles the refresh, and selected text. So the page changes only the nodes that differ,
and sources keep their places as charts do.

## Estimates

An estimate has a column of its own, three digits, and the word "guess" in each cell, so that it cannot be copied without it.
It is left out of the drawing and of the CSV, where nothing would keep it apart from the bounds.
