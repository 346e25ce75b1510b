package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/wire"
)

// targetMerger is a merger for the replies to [methodTargets].
type targetMerger struct {
	*merger
	plan *plan
	rows targets.Merger
}

func (m *merger) mergeTargets(
	ctx context.Context, p *plan, about *targets.Question, got *outcome, held *memory.Reservation, answer *render.Answer,
) (err error) {
	t := &targetMerger{merger: m, plan: p, rows: targets.Merger{Table: targets.NewTable(about, held)}}
	for _, reply := range got.replies {
		err = cmp.Or(err, t.rows.Receive(reply))
	}
	t.noteUnavailable(&answer.Head, got.failed)
	err = cmp.Or(err, t.addReports(answer))
	if err == nil {
		err = t.addSeries(ctx, answer)
	}
	if !m.CellsOnly && len(got.failed) == 0 {
		answer.Head.Warnings = t.warnings(ctx)
	}
	answer.Notes.Warnings = answer.Head.Warnings
	if isFailure(err) && !errors.Is(err, errUnlisted) {
		return internalError(err)
	}
	return err
}

func (t *targetMerger) noteUnavailable(head *wire.Answer, failed []int) {
	for _, selected := range slices.Concat(t.plan.selected, t.plan.targets) {
		for i := 0; i < len(selected.Sources) && slices.Contains(failed, selected.Slice.Shard); i++ {
			t.rows.Unavailable.Put(t.rows.KeyOf(selected.Sources[i]), struct{}{})
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(t.rows.Unavailable.Of), targets.Key.Compare) {
		fixed := map[string]string{}
		for i, value := range key.Values() {
			if value != targets.Open {
				fixed[t.By[i]] = value
			}
		}
		head.Unavailable = append(head.Unavailable, wire.Group{Labels: fixed})
	}
}

// addReports gives the answer its totals, and its reports in the order of machines, terms and targets.
func (t *targetMerger) addReports(a *render.Answer) error {
	a.Set = t.rows.Set
	if len(a.Head.Unavailable) == 0 && !t.CellsOnly {
		a.Head.Counts, a.Head.Complete = render.Counts(a.Stored, a.Counts), a.Missing() == 0
	}
	a.Head.HolesListed = t.Lists(a.Gaps + a.Tails)
	type report struct {
		subanswer.Report
		place  uint32
		target string
	}
	reports, known := make([]report, 0, len(a.Reports)), t.order.ranking(t.snapshot)
	if slices.ContainsFunc(a.Reports, func(r subanswer.Report) bool { return known.place(r.Machine) == 0 }) {
		known = t.order.learn(t.snapshot)
	}
	for i, r := range a.Reports {
		switch metric := t.rows.Metrics[i]; {
		case len(a.Head.Unavailable) > 0 && t.leavesOut(r.Machine, metric):
		case a.Head.HolesListed && r.HoleBytes() == 0:
			return errUnlisted
		case metric == 0:
			reports = append(reports, report{r, known.place(r.Machine), ""})
		default:
			reports = append(reports, report{r, known.place(r.Machine), t.snapshot.MetricName(metric)})
		}
	}
	slices.SortFunc(reports, func(a, b report) int {
		if a.Machine != b.Machine {
			return cmp.Compare(a.place, b.place)
		}
		return strings.Compare(a.target, b.target)
	})
	a.Reports, a.Notes.Targets = subanswer.ReportLists.Get(len(reports)), make([]string, len(reports))
	for i, r := range reports {
		a.Reports, a.Notes.Targets[i] = append(a.Reports, r.Report), r.target
	}
	return nil
}

// leavesOut tells whether a partial answer has no group of a machine's target, or with metric 0 of its stream.
func (t *targetMerger) leavesOut(machine, metric uint32) bool {
	m := t.snapshot.MachineByID(machine)
	if target, is := m.Source(metric); is {
		return t.rows.Lacks(t.rows.KeyOf(target))
	}
	return t.rows.Lacks(targets.NewKey(t.By, m.Label))
}

func (t *targetMerger) addSeries(ctx context.Context, a *render.Answer) error {
	series, err := t.rows.Series(ctx, t.turn, t.Run)
	a.Groups = slices.Grow(a.Groups, len(series))
	for i, s := range series {
		if s.Unseen {
			a.Notes.Unseen = append(a.Notes.Unseen, i)
		}
		for k, g := range s.Stretches {
			g.Machine, g.First = uint32(i), uint32(k*subanswer.Stretch)
			a.Groups = append(a.Groups, g)
		}
	}
	a.Label = func(index uint32, name string) string { return valueOf(series[index].Value(slices.Index(t.By, name))) }
	a.Machines = seriesDirectory{t.order.directory(t.snapshot), t.By, series}
	return err
}

// seriesDirectory has a machine stand for each series, by its index, with just its labels.
type seriesDirectory struct {
	*directory
	by     []string
	series []targets.Series
}

func (d seriesDirectory) MachineByID(index uint32) *catalog.Machine {
	m := new(catalog.Machine)
	for i, value := range d.series[index].Values() {
		switch name, value := d.by[i], valueOf(value); name {
		case catalog.MachineLabel:
			m.Name = value
		case catalog.SiteLabel:
			m.Site = value
		default:
			m.Labels = append(m.Labels, catalog.Label{Name: name, Value: value})
		}
	}
	return m
}

func valueOf(inKey string) string {
	if inKey == targets.Open {
		return wire.Unseen
	}
	return inKey
}

// warnings names the metric and the labels of the question, where nothing has them.
func (t *targetMerger) warnings(ctx context.Context) (warnings []string) {
	sites, limited := SitesOf(ctx)
	lack := "no machine, no matched target and no series that they have stored in the range has the label %.100q: check its spelling"
	if t.rows.Scrapes {
		lack = "no machine and no matched target has the label %.100q, and those of series do not count here: check its spelling"
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(t.rows.Labels()))) {
		fixes := func(s catalog.Source) bool { return s.FixedLabel(name) != "" }
		if !slices.Contains(t.rows.Labelled, name) &&
			!slices.ContainsFunc(t.plan.targets, func(s catalog.Selected) bool { return slices.ContainsFunc(s.Sources, fixes) }) &&
			!t.snapshot.HasLabelAt(name, func(site string) bool { return !limited || slices.Contains(sites, site) }) {
			warnings = append(warnings, fmt.Sprintf(lack, name))
		}
	}
	// A profile may allow a misspelt name or value too, whose total is a complete 0.
	switch {
	case t.rows.Scrapes || t.rows.Set.Stored == 0 || len(t.plan.selected) > 0:
	case !slices.Contains(t.rows.Labelled, targets.NameLabel):
		warnings = append(warnings, fmt.Sprintf("no scrape in the range has a series of %.100q: check its spelling", t.rows.Metric))
	case len(warnings) == 0 && !slices.Contains(t.rows.Labelled, targets.MatchedLabel) && t.snapshot.Features >= placement.DatedFeatures:
		warnings = append(warnings, fmt.Sprintf("no series of %.100q in the range passes the match: check the spelling of its values", t.rows.Metric))
	}
	return warnings
}
