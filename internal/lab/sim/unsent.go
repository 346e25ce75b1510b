package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

const (
	// recounted is how much of the time that receipts cover is counted again. A loss before that makes answers wrong.
	recounted = 2 * Day
	// liveLag is the most by which an hour that a live feed has not filled yet begins before the frontier.
	liveLag = 2 * Hour
)

// Unsent returns the time from which some sites must send, for the archive to hold all that they took
// before limit and did not lose. That is limit, rounded down to a slot, if nothing is lacking.
//
// It is never a time that a receipt covers, so nothing that a finished load has saved is sent again or excused.
// If it finds any of that lacking, it fails.
func (f *Federation) Unsent(ctx context.Context, c *client.Client, sites []*Site, limit int64) (int64, error) {
	limit = limit / Period * Period
	receipted, err := f.receipted(ctx, c, sites)
	if err != nil {
		return 0, err
	}
	receipted = min(receipted, limit)
	hour, metric, err := f.firstLack(ctx, c, sites, receipted-recounted, receipted)
	if err != nil {
		return 0, err
	}
	if hour < receipted {
		return 0, fmt.Errorf("the archive has lost readings of %s that it acknowledged, in the hour from %s", metric, timeText(hour))
	}
	hour, _, err = f.firstLack(ctx, c, sites, receipted, limit)
	return hour, err
}

// Settled returns a time before which an answer must have every reading that is not lost.
// It fails if the archive has a hole well before its frontier, and no receipt says whose fault that is.
func (f *Federation) Settled(ctx context.Context, c *client.Client) (int64, error) {
	now := time.Now().UnixMilli()
	// In this order, a feed that goes on meanwhile cannot seem to have left a hole.
	frontier, err := f.frontier(ctx, c, now)
	if err != nil {
		return 0, err
	}
	unsent, err := f.Unsent(ctx, c, f.AllSites, now)
	if err == nil && unsent < frontier-liveLag {
		err = fmt.Errorf("the archive lacks readings in the hour from %s, which no finished load has sent; "+
			"either a sender was cut short or they are lost, so run `lacuna sim load` to its end", timeText(unsent))
	}
	return unsent, err
}

func timeText(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// firstLack counts the readings of some sites in the whole slots [from, to), and returns the first hour
// that lacks any, with their metric. If none does, it returns to. Expired days lack nothing.
func (f *Federation) firstLack(ctx context.Context, c *client.Client, sites []*Site, from, to int64) (_ int64, metric Metric, _ error) {
	match, machines := f.Matching(sites), MachinesOf(sites)
	for day := max(from, f.Start) / Day * Day; day < to; day += Day {
		for _, stream := range f.Streams {
			q := client.Query{
				Metric: string(stream.Metric), Match: match, Over: "avg", Detail: client.DetailSummary,
				From: max(from, day, stream.Start), To: min(to, day+Day), Step: client.Hour,
			}
			if q.From >= q.To {
				continue
			}
			answer, err := c.Query(ctx, q)
			if client.HasCode(err, client.CodeExpired) {
				continue
			} else if err != nil {
				return 0, "", fmt.Errorf("counting the readings that are loaded: %w", err)
			}
			for hour, delivered := range deliveredByHour(machines, stream, q.From, q.To) {
				if answer.Series[0].Stored[hour] < delivered {
					to, metric = q.From+int64(hour)*Hour, stream.Metric
					break
				}
			}
		}
	}
	return to, metric, nil
}

// Delivered counts the readings that are taken before a time's slot, and not lost.
func (f *Federation) Delivered(until int64) (readings int64) {
	var spans []Span
	for _, m := range f.AllMachines {
		for src := range f.sourcesOf(m) {
			spans = src.AppendSpans(spans[:0], 0, until/Period)
			for _, s := range spans {
				if !s.Lost {
					readings += s.N
				}
			}
		}
	}
	return readings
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
