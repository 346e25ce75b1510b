package sim

import (
	"context"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
)

// raggedEdge is how far apart sources can be when sending is cut short. A load sends a day at a time,
// with late runs of the day before. A benchmark's backlog is shorter.
const raggedEdge = 2 * Day

// Unsent returns the time from which some sites must send again, for the archive to hold all that they took
// before limit and did not lose. That is limit, rounded down to a slot, if nothing is lacking.
//
// It counts the readings of every source in the raggedEdge before the [Federation.Frontier]. No sender leaves
// an older hole, so one there is the archive's fault, and is left for the judge to find.
func (f *Federation) Unsent(ctx context.Context, c *client.Client, sites []*Site, limit int64) (int64, error) {
	unsent, err := f.Frontier(ctx, c, sites, limit)
	if err != nil {
		return 0, err
	}
	match, edge := f.Matching(sites), (unsent-raggedEdge)/Hour*Hour
	for _, stream := range f.Streams {
		q := client.Query{
			Metric: string(stream.Metric), Match: match, Over: "avg", Detail: client.DetailSummary,
			From: max(edge, stream.Start), To: unsent / Period * Period, Step: client.Hour,
		}
		if q.From >= q.To {
			continue
		}
		answer, err := c.Query(ctx, q)
		if err != nil {
			return 0, fmt.Errorf("counting the readings that are loaded: %w", err)
		}
		for hour, delivered := range deliveredByHour(MachinesOf(sites), stream, q.From, q.To) {
			if answer.Series[0].Stored[hour] < delivered {
				unsent = q.From + int64(hour)*Hour
				break
			}
		}
	}
	return unsent, nil
}

// deliveredByHour counts the readings that are not lost in each hour of [from, to), which are whole slots.
func deliveredByHour(machines []*Machine, stream Stream, from, to int64) []int64 {
	const slots = Hour / Period
	counts, first := make([]int64, (to-from+Hour-1)/Hour), from/Period
	var spans []Span
	for _, m := range machines {
		src, _ := m.Source(stream) // one that does not exist has no spans
		spans = src.AppendSpans(spans[:0], first, to/Period)
		for _, s := range spans {
			for hour := (s.Slot - first) / slots; !s.Lost && first+hour*slots < s.End(); hour++ {
				counts[hour] += overlap(interval{s.Slot, s.End()}, interval{first + hour*slots, first + (hour+1)*slots})
			}
		}
	}
	return counts
}
