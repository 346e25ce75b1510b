package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// selectionFlags are shared by the commands that ask about a metric. Embed them.
type selectionFlags struct {
	Metric          string `arg:"" help:"The bare name of a metric. For PromQL, use lacuna eval."`
	From            string `default:"now-1h" placeholder:"TIME" help:"Beginning of the range: a date, RFC 3339, Unix ms, now-7d or settled-1h (default: ${default})."`
	To              string `default:"now" placeholder:"TIME" help:"End of the range, not included. With settled, it ends where all readings were due (default: ${default})."`
	Zone            string `name:"tz" placeholder:"ZONE" help:"Time zone of plain dates and calendar steps, such as Europe/London (default: UTC)."`
	Match           string `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\",gpu=~\"a.*\"}'."`
	RequireComplete bool   `help:"Exit with status 3 unless the answer is complete."`
}

// values returns the flags as the API's parameters.
func (f *selectionFlags) values(ctx context.Context, c *Connection, now time.Time) (url.Values, error) {
	v := url.Values{"metric": {f.Metric}, "from": {f.From}, "to": {f.To}, "tz": {f.Zone}, "match": {f.Match}}
	return v, c.fixTimes(v, now, func(archive *client.Client) (int64, error) { return archive.Settled(ctx, f.Metric, f.Match) })
}

// zone returns the zone of --tz, which values has checked.
func (f *selectionFlags) zone() *time.Location {
	zone, _ := wire.LoadZone(f.Zone)
	return zone
}

// writeSites says that an answer is about only some sites.
func writeSites(out io.Writer, sites []string) {
	if sites != nil {
		fmt.Fprintf(out, "The token is limited to %s, so this is about no other site.\n",
			printable(strings.Join(sites, ", ")))
	}
}

func (f *selectionFlags) selection(ctx context.Context, c *Connection) (client.Selection, error) {
	now := time.Now()
	v, err := f.values(ctx, c, now)
	if err != nil {
		return client.Selection{}, err
	}
	s, err := client.ParseSelection(v, now)
	return s, usageError(err)
}

// conclude gives the exit status that --require-complete asks for.
func (f *selectionFlags) conclude(complete bool) error {
	if f.RequireComplete && !complete {
		return exitError{errors.New("the answer is not complete"), exitIncomplete}
	}
	return nil
}

// usageError marks err, unless it is nil, as a mistake on the command line.
func usageError(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitUsage}
}

// lacks says what the holes of a range may hide.
func lacks(c client.Counts) string {
	text := fmt.Sprintf("up to %d missing (%d in gaps, %d in unknown tails)", c.Missing, c.InGaps, c.InTail)
	if c.AtLeast > 0 {
		text += fmt.Sprintf(", at least %d", c.AtLeast)
	}
	return text
}

// writeVerdict sums up a range in one line.
func writeVerdict(out io.Writer, c client.Counts, sources int64, complete bool) {
	stored := plural(c.Stored, "reading") + " stored from " + plural(sources, "source")
	switch {
	case complete:
		fmt.Fprintf(out, "Complete: %s.\n", stored)
	case c.Missing == 0:
		fmt.Fprintf(out, "INCOMPLETE: %s; none of those lacks any, but other sources may yet count in this range.\n", stored)
	default:
		fmt.Fprintf(out, "INCOMPLETE: %s; %s.\n", stored, lacks(c))
	}
}

// hole is a gap, or a tail if it has no numbers.
type hole struct{ client.Gap }

// holesOf lists a report's gaps and tails in time order.
func holesOf(r *client.Report) []hole {
	holes := make([]hole, 0, len(r.Gaps)+len(r.Tails))
	for _, g := range r.Gaps {
		holes = append(holes, hole{g})
	}
	for _, t := range r.Tails {
		holes = append(holes, hole{client.Gap{From: t.From, To: t.To}})
	}
	slices.SortFunc(holes, func(a, b hole) int { return cmp.Compare(a.From, b.From) })
	return holes
}

func (h hole) isTail() bool { return h.First == 0 }

func (h hole) numbers() string {
	if h.First == h.Last {
		return itoa(h.First)
	}
	return itoa(h.First) + "-" + itoa(h.Last)
}
