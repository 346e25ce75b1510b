package sim

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// Frontier estimates a time, no later than limit, before which some sites have sent every reading
// that is not lost. It goes by the first machines of each in the last week and, if one of them is behind,
// allows an hour for the others. A judge needs no more: were all machines asked, a reading that the
// archive had lost would pass for one that was never sent. A sender needs [Federation.Unsent].
func (f *Federation) Frontier(ctx context.Context, c *client.Client, sites []*Site, limit int64) (int64, error) {
	const step = 10 * Minute
	const witnesses = 32 // so that some are not silent
	stream := f.Streams[0]
	var names []string
	for _, site := range sites {
		for _, m := range site.Machines[:min(len(site.Machines), 1+witnesses/len(sites))] {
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
