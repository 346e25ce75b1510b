package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesVoidCmd struct {
	Names  []string `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match  string   `placeholder:"MATCHERS" help:"Machines, by label matchers. Only the time of the terms that match is voided."`
	Metric string   `help:"Void this stream alone, or a target such as target/node."`
	From   string   `placeholder:"TIME" help:"When the void begins (default: before the first reading)."`
	To     string   `placeholder:"TIME" help:"When it ends (default: never, so that later readings do not count either)."`
	Reason string   `required:"" placeholder:"TEXT" help:"Why nothing was due. Answers show it."`
	Yes    bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesVoidCmd) Run(ctx context.Context, console *Console) error {
	v, err := c.request()
	if err != nil {
		return usageError(err)
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	terms, match, err := (&targetFlags{Names: c.Names, Match: c.Match}).choose(ctx, archive)
	if err != nil {
		return err
	}
	v.Match = match
	list, err := archive.Void(ctx, v)
	if err != nil {
		return err
	}
	hidden, err := countHidden(ctx, archive, terms, list.Corrections)
	if err != nil {
		return err
	}
	if c.Yes {
		v.Preview = false
		if list, err = archive.Void(ctx, v); err != nil {
			return err
		}
	}
	s := newSheet(console.Out, "", "machine", "metric", "from", "to", "readings")
	for _, entry := range list.Corrections {
		s.row(append(voidedCells(s, &entry), itoa(hidden[voidedTime{entry.Machine, entry.From}]))...)
	}
	if err := s.flush(); err != nil {
		return err
	}
	if !c.Yes {
		return usageError(errors.New("nothing is changed yet. Answers would have neither readings nor holes there, " +
			"whatever comes later: add --yes to go ahead"))
	}
	_, err = fmt.Fprintf(console.Out, "\nVoided in version %d of the inventory. To undo that: lacuna corrections reverse %s\n",
		list.Inventory, list.Corrections[0].ID)
	return err
}

// request returns that for a preview, without its match.
func (c *machinesVoidCmd) request() (v client.Void, err error) {
	v = client.Void{Metric: c.Metric, Reason: c.Reason, To: wire.MaxTime, Preview: true}
	if len(c.Names) == 0 && c.Match == "" {
		return v, errors.New("name the machines, or give --match")
	}
	now := time.Now()
	if c.From != "" {
		if v.From, err = parseTime(c.From, now); err != nil {
			return v, fmt.Errorf("--from: %w", err)
		}
	}
	if c.To != "" {
		if v.To, err = parseTime(c.To, now); err != nil {
			return v, fmt.Errorf("--to: %w", err)
		}
	}
	if v.From >= v.To {
		return v, errors.New("--from must lie before --to")
	}
	return v, nil
}

// voidedTime names an entry of a void.
type voidedTime struct {
	machine string
	from    int64
}

// countHidden returns how many readings count now in the time of each entry.
func countHidden(ctx context.Context, archive *client.Client, terms []client.Machine, entries []client.Correction) (map[voidedTime]int64, error) {
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return nil, err
	}
	metrics := map[string][]string{}
	for _, m := range terms {
		metrics[m.Name] = append(metrics[m.Name], metricsOf(&m)...)
	}
	type question struct {
		metric   string
		from, to int64
	}
	machines := map[question][]string{}
	for _, entry := range entries {
		own := []string{entry.Metric}
		if entry.Metric == "" {
			own = slices.Compact(slices.Sorted(slices.Values(metrics[entry.Machine])))
		}
		for _, metric := range own {
			q := question{metric, entry.From, entry.To}
			machines[q] = append(machines[q], entry.Machine)
		}
	}
	counts := map[voidedTime]int64{}
	for q, names := range machines {
		span := model.Span{From: max(q.from, times.HorizonOf(q.metric)), To: min(q.to, times.Now+model.Hour)}
		if span.Empty() {
			continue
		}
		for some := range slices.Chunk(names, namesAtOnce) {
			answer, err := archive.Query(ctx, client.Query{
				Metric: q.metric, Match: client.MatchMachines(some...), From: span.From, To: span.To,
				Over: "count", By: []string{"machine"}, Detail: client.DetailSummary, Partial: true,
			})
			if client.HasCode(err, client.CodeNoMatch) {
				continue
			} else if err != nil {
				return nil, fmt.Errorf("counting the readings of %s: %w", q.metric, err)
			}
			for _, series := range answer.Series {
				counts[voidedTime{series.Labels["machine"], q.from}] += series.Stored[0]
			}
		}
	}
	return counts, nil
}
