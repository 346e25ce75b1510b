package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A source has one reading in a slot. One of the backup for which it has no room goes where a spool would put it: see [wire.AsideOf].

// asideSlack is how many milliseconds later such a reading may lie, if others have its time.
const asideSlack = 100

// scrapeOf returns the scrape in which a stream's value is set aside.
func scrapeOf(metric string, value float64) scrape.Scrape {
	one, err := client.NewScrape(client.Sample{Metric: metric, Value: client.Float(value)})
	if err != nil { // a replacement's name is no metric's
		return scrapeOf("value", value)
	}
	return one
}

// setAside keeps some rivals of one stream.
func (r *restorer) setAside(ctx context.Context, name sourceName, all []rival, attempt *pass) error {
	var runs []client.Run
	aside, firsts := wire.AsideOf(name.metric), map[int]int64{}
	for _, one := range all {
		term, t := r.target.machines[name.machine].at(one.time()), one.time()
		if term == nil || term.End != nil && t >= *term.End || t >= r.header.Began { // the archive's reasons stand
			continue
		}
		if first, has := firsts[term.Term]; !has || t < first {
			firsts[term.Term] = t
		}
		if one.run.Scrapes == nil {
			one.run.Scrapes = client.Scrapes{scrapeOf(name.metric, one.reading().value)}
		}
		runs = append(runs, client.Run{
			Belief: wire.AnyHold, Machine: name.machine, Metric: aside, Epoch: t, Seq: 1, Times: []int64{t}, Scrapes: one.run.Scrapes,
		})
	}
	if len(runs) == 0 {
		return nil
	}
	err := r.declareAside(ctx, name.machine, aside, firsts)
	for slack := asideSlack; len(runs) > 0 && err == nil; slack-- {
		runs, err = r.writeAside(ctx, runs, slack > 0, attempt)
	}
	if disagrees(err) {
		r.refused.note(fmt.Errorf("%s of %s: %w", aside, name.machine, err))
		return nil
	}
	return err
}

// declareAside gives some terms such a target, each from a time on.
func (r *restorer) declareAside(ctx context.Context, machine, aside string, firsts map[int]int64) error {
	var entries []client.Machine
	for term, first := range firsts {
		stream := client.Stream{Period: client.Millisecond, Start: &first, Target: wire.AsideTarget()}
		entries = append(entries, client.Machine{Name: machine, Term: term, Streams: map[string]client.Stream{aside: stream}})
	}
	slices.SortFunc(entries, func(a, b client.Machine) int { return a.Term - b.Term })
	return r.step(ctx, wire.Restore{}, entries...)
}

// writeAside returns the runs that have met others of their time, moved on by a millisecond.
func (r *restorer) writeAside(ctx context.Context, runs []client.Run, mayMove bool, attempt *pass) (moved []client.Run, _ error) {
	for len(runs) > 0 {
		request := r.requestOf(runs)
		result, err := r.client.Write(ctx, request)
		if err != nil {
			return nil, err
		}
		attempt.aside += result.Saved
		for _, refusal := range result.Refused {
			if run := runs[*refusal.Run]; refusal.Code == client.CodeConflict && mayMove {
				run.Epoch, run.Times = run.Epoch+1, []int64{run.Epoch + 1}
				moved = append(moved, run)
			} else {
				r.giveUp(refusal, run.Metric, run.Machine, run.Epoch)
			}
		}
		runs = runs[len(request.Runs):]
	}
	return moved, nil
}

// finderAside looks for the readings of a metric among those of its [wire.AsideOf].
func (s sought) finderAside(metric string) finder {
	return func(machine string, runs []client.StoredRun) {
		name, times := givenName(machine), map[float64][]int64{}
		for _, run := range runs {
			for i, t := range run.Times {
				times[run.Values[i]] = append(times[run.Values[i]], t)
			}
		}
		s[name] = slices.DeleteFunc(s[name], func(r reading) bool {
			if !wire.IsTarget(metric) {
				r.value = scrapeOf(metric, r.value).Digest()
			}
			i, _ := slices.BinarySearch(times[r.value], r.time)
			return i < len(times[r.value]) && times[r.value][i] <= r.time+asideSlack
		})
	}
}
