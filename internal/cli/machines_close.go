package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesCloseCmd struct {
	targetFlags
	Metric  string `help:"Close this metric alone."`
	From    string `placeholder:"TIME" help:"Close every tail that reaches past this time, from its beginning (default: each source's last tail alone)."`
	Through string `default:"now" placeholder:"TIME" help:"Close no further than this time (default: ${default})."`
	Connection
}

// closing is a mark that turns a tail into a pause from the time from on.
type closing struct {
	client.Mark
	from int64
}

func (c *machinesCloseCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	closings, err := c.plan(ctx, archive, time.Now())
	if err != nil {
		return err
	}
	if len(closings) == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to close: the selected sources have no such tail.")
		return err
	}
	var w client.Write
	s := newSheet(console.Out, "", "machine", "metric", "from", "through")
	for _, closing := range closings {
		w.Marks = append(w.Marks, closing.Mark)
		s.row(s.text(closing.Machine), s.text(closing.Metric), clock(closing.from), clock(closing.Through))
	}
	if err := s.flush(); err != nil {
		return err
	}
	if err := c.confirmed("Answers will call these stretches complete, and readings that come late for them will be refused."); err != nil {
		return err
	}
	result, err := archive.Write(ctx, &w)
	if err != nil {
		return err
	}
	fmt.Fprintf(console.Out, "\nClosed %s.\n", plural(len(w.Marks)-len(result.Refused), "tail"))
	if len(result.Refused) > 0 {
		first := w.Marks[*result.Refused[0].Mark]
		return fmt.Errorf("%d could not be closed, the first %s on %s: %s", len(result.Refused), first.Metric, first.Machine, result.Refused[0].Message)
	}
	return nil
}

func (c *machinesCloseCmd) plan(ctx context.Context, archive *client.Client, now time.Time) ([]closing, error) {
	through, err := parseTime(c.Through, now)
	if err != nil {
		return nil, usageError(fmt.Errorf("--through: %w", err))
	}
	var from int64
	if c.From != "" {
		if from, err = parseTime(c.From, now); err != nil {
			return nil, usageError(fmt.Errorf("--from: %w", err))
		}
	}
	machines, match, err := c.choose(ctx, archive)
	if err != nil {
		return nil, err
	}
	var times wire.Times
	if err := archive.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times); err != nil {
		return nil, err
	}

	// Each question is about a metric and a range. A source's last tail touches
	// its last instant: the present one, or the one before its end.
	type term struct {
		machine string
		number  int
	}
	terms, questions := map[term]*client.Machine{}, map[client.Selection]bool{}
	for _, m := range machines {
		terms[term{m.Name, m.Term}] = &m
		for metric, stream := range m.Streams {
			end := cmp.Or(stream.End, m.End)
			s := client.Selection{Metric: metric, From: now.UnixMilli(), To: now.UnixMilli() + 1, Match: match}
			if c.From != "" {
				s.From = max(from, times.Horizon)
			} else if end != nil && *end <= s.From {
				s.From, s.To, s.Match = *end-1, *end, client.MatchMachines(m.Name)
			}
			if (c.Metric == "" || c.Metric == metric) && s.From >= times.Horizon {
				questions[s] = true
			}
		}
	}
	if len(questions) == 0 && c.Metric != "" {
		return nil, fmt.Errorf("no selected machine has the metric %s: see lacuna machines", c.Metric)
	}

	var closings []closing
	for s := range maps.Keys(questions) {
		answer, err := askHoles(ctx, archive, s)
		if client.HasCode(err, client.CodeNoMatch) { // only a term at a site that the token cannot read has the metric
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, r := range answer.Sources {
			if m := terms[term{r.Machine, max(r.Term, 1)}]; m != nil && m.Streams[s.Metric].Period > 0 {
				closings = append(closings, c.closingsOf(m, s.Metric, r.Tails, through, now.UnixMilli())...)
			}
		}
	}
	slices.SortFunc(closings, func(a, b closing) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.from, b.from))
	})
	return slices.Compact(closings), nil
}

func (c *machinesCloseCmd) closingsOf(m *client.Machine, metric string, tails []client.Tail, through, now int64) []closing {
	period := int64(m.Streams[metric].Period)
	limit := model.Floor(through, period)
	if end := cmp.Or(m.Streams[metric].End, m.End); end != nil && *end <= through {
		limit = model.Ceil(*end, period)
	}
	var closings []closing
	for _, t := range tails {
		end := min(cmp.Or(t.To, limit), limit)
		if !t.Retracted() && end > t.From && min(cmp.Or(t.To, now), now)-t.From >= int64(c.SilentFor) {
			mark := client.Mark{Machine: m.Name, Metric: metric, Epoch: min(t.Epoch, t.From), Seq: t.Seq, Through: end}
			mark.Belief = wire.AnyHold
			closings = append(closings, closing{mark, t.From})
		}
	}
	return closings
}
