package sim

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// frontier estimates a time, no later than limit, up to which the federation has been fed. It goes by the first
// machines of each site in the last week and, if one of them is behind, allows an hour for the others.
func (f *Federation) frontier(ctx context.Context, c *client.Client, limit int64) (int64, error) {
	const step = 10 * Minute
	const witnesses = 32 // so that some are not silent
	stream := f.Streams[0]
	var names []string
	for _, site := range f.AllSites {
		for _, m := range site.Machines[:min(len(site.Machines), 1+witnesses/len(f.AllSites))] {
			names = append(names, regexp.QuoteMeta(m.Name))
		}
	}
	q := client.Query{
		Over:   "avg",
		Metric: string(stream.Metric), Match: fmt.Sprintf("{machine=~%q}", strings.Join(names, "|")), Detail: client.DetailSummary,
		From: max(stream.Start, limit/Hour*Hour-Week), To: limit / Period * Period, Step: client.Duration(step),
	}
	if q.From >= q.To {
		return limit, nil
	}
	groups, err := f.Select(q)
	if err != nil {
		return 0, err
	}
	answer, err := c.Query(ctx, q)
	if err != nil {
		return 0, fmt.Errorf("finding how far the archive is loaded: %w", err)
	}
	var oracle Oracle
	for b, stored := range answer.Series[0].Stored {
		from := q.From + int64(b)*step
		if stored >= oracle.Cell(groups[0].Sources, from, min(from+step, q.To), "", "").Delivered {
			continue
		}
		if b == 0 {
			return f.Start, nil
		}
		return max(f.Start, from-Hour), nil
	}
	return q.To, nil
}
