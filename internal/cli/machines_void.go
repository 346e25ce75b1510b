package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
		s.row(append(voidedCells(s, &entry), itoa(hidden[entry]))...)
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
	v = client.Void{Metric: c.Metric, Reason: c.Reason, ID: wire.NewCorrectionID(), To: wire.MaxTime, Preview: true}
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

// countHidden returns how many readings count now in the slots that each entry touches.
func countHidden(ctx context.Context, archive *client.Client, terms []client.Machine, entries []client.Correction) (map[client.Correction]int64, error) {
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return nil, err
	}
	byName := map[string][]client.Machine{}
	for _, m := range terms {
		byName[m.Name] = append(byName[m.Name], m)
	}
	type question struct {
		metric string
		model.Span
	}
	asked := map[question]map[string]client.Correction{}
	for _, entry := range entries {
		for metric, span := range hiddenSlots(byName[entry.Machine], entry) {
			q := question{metric, span.Intersect(model.Span{From: times.HorizonOf(metric), To: times.Now + model.Hour})}
			if asked[q] == nil {
				asked[q] = map[string]client.Correction{}
			}
			asked[q][entry.Machine] = entry
		}
	}
	counts := map[client.Correction]int64{}
	for q, byMachine := range asked {
		if q.Empty() {
			continue
		}
		for some := range slices.Chunk(slices.Collect(maps.Keys(byMachine)), namesAtOnce) {
			answer, err := archive.Query(ctx, client.Query{
				Metric: q.metric, Match: client.MatchMachines(some...), From: q.From, To: q.To,
				Over: "count", By: []string{"machine"}, Detail: client.DetailSummary, Partial: true,
			})
			if client.HasCode(err, client.CodeNoMatch) {
				continue
			} else if err != nil {
				return nil, fmt.Errorf("counting the readings of %s: %w", q.metric, err)
			}
			for _, series := range answer.Series {
				counts[byMachine[series.Labels["machine"]]] += series.Stored[0]
			}
		}
	}
	return counts, nil
}

// hiddenSlots returns the time of the slots that an entry touches in some terms of its machine, by metric.
func hiddenSlots(terms []client.Machine, entry client.Correction) map[string]model.Span {
	spans := map[string]model.Span{}
	for _, m := range terms {
		for metric, s := range m.Streams {
			if !wire.Covers(entry.Metric, metric) {
				continue
			}
			span, period := cmp.Or(spans[metric], model.Span{From: entry.From, To: entry.To}), int64(s.Period)
			life := model.Span{From: model.Ceil(m.SinceOf(s), period), To: model.Ceil(min(endOf(&m, s), model.MaxTime), period)}
			if slots := (model.Span{From: entry.From, To: entry.To}).Whole(period).Intersect(life); !slots.Empty() {
				span = model.Span{From: min(span.From, slots.From), To: max(span.To, slots.To)}
			}
			spans[metric] = span
		}
	}
	return spans
}
