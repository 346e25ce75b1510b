package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The number of a group's sources that are on is a level. Its integral is their time on: observed for the stored
// readings, and within bounds for all that were taken. So an availability report is one level question, with
// holds, terms and retractions already accounted for, and the inventory says what it is a share of.
// See journal/availability.md.

// Availability reports how the sources of a metric spent a range. The report stays on the account of the request
// that ctx carries.
func (e *Service) Availability(
	ctx context.Context, asker string, q wire.AvailabilityQuery,
) (report *wire.Availability, _ error) {
	if err := checkRange(q.Selection()); err != nil {
		return nil, err
	}
	now := e.Now().UnixMilli()
	if q.To = min(q.To, now); q.From >= q.To {
		return nil, wire.Invalidf("the range lies in the future: a report is about the past")
	}
	q.SilentFor = cmp.Or(q.SilentFor, wire.DefaultSilentFor)
	ctx = withOptions(ctx, func(o *options) { o.omitsPools = true })
	err := e.withPlan(takingTargets(groupingBy(ctx, q.By)), asker, q.Selection(), view.HeldSpan, func(p *plan) (err error) {
		a := &availability{Service: e, AvailabilityQuery: q, asker: asker, plan: p}
		report, err = a.report(ctx, now)
		return err
	})
	return report, err
}

// availability is the making of one report.
type availability struct {
	*Service
	wire.AvailabilityQuery
	asker string
	plan  *plan
	// groups has the times of each group, and sources each source with its group's.
	groups  map[targets.Key]*serviceTimes
	sources map[termName]servedSource
}

// termName names a source as reports do.
type termName struct {
	machine string
	term    int
	target  string
}

func nameIn(r *wire.Report) termName { return termName{r.Machine, r.Term, r.Target} }

type servedSource struct {
	*catalog.Source
	group *serviceTimes
	// target is its name, if it counts for the series that it may have.
	target string
}

func (s servedSource) label(name string) string {
	if s.target != "" {
		return s.FixedLabel(name)
	}
	return s.Machine.Label(name)
}

// servedBytes is the memory for a source and, at worst, a group of its own.
const servedBytes = 512

// serviceTimes is how some sources spent a range. Times are milliseconds, summed over the sources.
type serviceTimes struct {
	sources int64
	// life lies between their starts and ends.
	life float64
	// They were on for reporting by their stored readings, and for between least and most in truth.
	reporting, least, most float64
	inHoles, givenUp       float64

	// The rest is for a group alone. Its level begins at start.
	start int64
	// slotsLeast and slotsMost are the time in the slots of absent readings, among the sources whose readings
	// each stand for exactly their own slot. mixed tells that there are others.
	slotsLeast, slotsMost float64
	mixed                 bool
	doubtsPauses          bool
	listed                float64 // the time in listed holes, if it does
	silent                int64
	narrowing             wire.Narrowing
}

func (a *availability) span() model.Span { return model.Span{From: a.From, To: a.To} }

// timeIn returns how much of the time from one instant to another lies in the range.
func (a *availability) timeIn(from, to int64) float64 {
	return float64(max(0, min(to, a.To)-max(from, a.From)))
}

func (a *availability) report(ctx context.Context, now int64) (*wire.Availability, error) {
	request := Request{Asker: a.asker, OmitEnded: true, WithinLives: true, Scrapes: true, Query: wire.Query{
		Metric: a.Metric, From: a.From, To: a.To, Match: a.Match, By: a.By, Then: "integral", Across: "count",
	}}
	answer, err := a.answerOn(ctx, request, a.plan)
	if err == nil {
		err = memory.Grow(ctx, int64(a.plan.sources)*servedBytes)
	}
	if err != nil {
		return nil, err
	}
	a.markUnended(ctx, a.plan, answer)
	a.addLives()
	a.addSlots(answer.Sources)
	if err := a.addGivenUp(ctx, answer.Sources); err != nil {
		return nil, err
	}
	report := &wire.Availability{
		Metric: a.Metric, From: a.From, To: a.To, Inventory: answer.Inventory, Complete: answer.Complete, Warnings: answer.Warnings,
		Sites: answer.Sites, Corrections: nameOnce(a.plan.corrections), SilentFor: a.SilentFor, Groups: []wire.AvailabilityGroup{},
	}
	if report.Silent, err = a.findSilent(ctx, now); err != nil {
		return nil, err
	}
	slices.SortFunc(report.Silent, func(a, b wire.SilentSource) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), strings.Compare(a.Machine, b.Machine), strings.Compare(a.Target, b.Target))
	})
	var total serviceTimes
	for i := range answer.Series {
		series := &answer.Series[i]
		g := a.groups[targets.NewKey(a.By, func(name string) string { return series.Labels[name] })]
		if g.sources == 0 {
			continue
		}
		g.addLevel(series)
		total.add(g)
		report.Groups = append(report.Groups, wire.AvailabilityGroup{
			Labels: series.Labels, Shares: g.shares(), Silent: g.silent, Narrowing: g.narrowing,
		})
	}
	report.Total = total.shares()
	return report, nil
}

// addLives sorts the sources into groups, and adds up their time in service.
func (a *availability) addLives() {
	a.groups, a.sources = map[targets.Key]*serviceTimes{}, make(map[termName]servedSource, a.plan.sources)
	for _, selected := range a.plan.selected {
		for i := range selected.Sources {
			a.addLife(servedSource{Source: &selected.Sources[i]})
		}
	}
	for _, selected := range a.plan.targets {
		for i, s := range selected.Sources {
			a.addLife(servedSource{Source: &selected.Sources[i], target: a.plan.snapshot.MetricName(s.Metric)})
		}
	}
}

func (a *availability) addLife(s servedSource) {
	key := targets.NewKey(a.By, s.label)
	if a.groups[key] == nil {
		a.groups[key] = &serviceTimes{start: s.Start}
	}
	g := a.groups[key]
	s.group, g.start = g, min(g.start, s.Start)
	g.doubtsPauses = g.doubtsPauses || s.Doubted() != nil
	a.sources[termName{s.Machine.Name, s.Machine.ReportedTerm(), s.target}] = s
	if life := a.timeIn(s.Start, s.End); life > 0 {
		g.sources, g.life = g.sources+1, g.life+life
	}
}

// addSlots notes what the numbers of absent readings say. A level's bounds cannot use that: in a gap of 3 readings
// and 10 slots, no instant is certainly on, and yet exactly 3 slots are.
func (a *availability) addSlots(reports []wire.Report) {
	for i := range reports {
		r := &reports[i]
		s := a.sources[nameIn(r)]
		if !view.CountsAreSlots(s.Source) {
			s.group.mixed = true
			continue
		}
		s.group.slotsLeast += float64(r.AtLeast) * float64(s.Period)
		s.group.slotsMost += float64(r.Missing) * float64(s.Period)
	}
}

// addLevel takes in the integral of the number of the group's sources that are on.
func (g *serviceTimes) addLevel(s *wire.Series) {
	milliseconds := func(seconds float64) float64 {
		if math.IsNaN(seconds) {
			return 0
		}
		return min(math.Round(1000*seconds), g.life)
	}
	g.reporting = milliseconds(s.Observed[0])
	g.least, g.most = max(milliseconds(s.Lower[0]), g.reporting+g.slotsLeast), milliseconds(s.Upper[0])
	if !g.mixed {
		g.most = min(g.most, g.reporting+g.slotsMost)
	}
	g.inHoles = math.Round((1 - s.Coverage[0]) * g.life)
	if g.doubtsPauses { // which only a level takes for holes, and no reading fills
		g.givenUp += max(g.inHoles-g.listed, 0)
	}
}

func (g *serviceTimes) add(o *serviceTimes) {
	g.sources, g.life = g.sources+o.sources, g.life+o.life
	g.reporting, g.least, g.most = g.reporting+o.reporting, g.least+o.least, g.most+o.most
	g.inHoles, g.givenUp = g.inHoles+o.inHoles, g.givenUp+o.givenUp
}

func (g *serviceTimes) shares() wire.Shares {
	ofLife := func(time float64) wire.Float { return wire.Float(time / g.life) }
	return wire.Shares{
		Sources: g.sources, Seconds: g.life / 1000,
		Reporting: ofLife(g.reporting), Lost: ofLife(g.least - g.reporting),
		Unknown: ofLife(g.most - g.least), Off: ofLife(g.life - g.most),
		Coverage: ofLife(g.life - g.inHoles), MayFill: ofLife(g.inHoles - g.givenUp), GivenUp: ofLife(g.givenUp),
	}
}
