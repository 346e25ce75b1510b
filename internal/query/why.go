package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// advice describes each cause. See journal/why-an-answer-is-wide.md.
var advice = map[string]struct{ what, who, mend string }{
	wire.CauseNoLimit: {"a source with a hole has no limit on one side, or has broken it", "the site",
		"declare min and max with the producer's flags, or total_max for series; lacuna machines --format json shows the limits"},
	wire.CauseToken: {"the site's token is refused", "the archive's administrator",
		"run lacuna token create NAME --role write --site SITE, and give that to the site's agents and relay"},
	wire.CauseLink: {"no write has come from the site for as long as these readings have been due", "the site",
		"check its link, and that its agents or relay run; lacuna sites shows the last contact"},
	wire.CauseSilent: {"a machine has been silent while its site was heard", "the site",
		"start its agent or exporter; if it was off or has died, run lacuna machines close NAME or lacuna machines retire NAME --at last"},
	wire.CauseBacklog: {"the site's producers still hold readings of that time", "the site",
		"wait; if the backlog in lacuna sites does not shrink, that producer's log names the mend"},
	wire.CauseGap: {"readings were due, and have not come", "the site",
		"see the producer's log for a command or scrape that failed; after a restore, wait five minutes; if they will not come, run lacuna machines give-up NAME"},
	wire.CauseLost: {"readings are given up by their producer or by hand, or are retracted", "nobody",
		"quote the bounds; if you have the figures elsewhere, run lacuna import --replace"},
	wire.CauseNoHold: {"pauses count as unknown, since a hold is lacking or in doubt", "the archive's administrator", "run lacuna machines hold"},
	wire.CauseNotDue: {"the newest readings are not due yet", "you", "end the range with --to settled"},
}

// dueSlack is how long a reading may be on its way, beyond two of its source's steps, before its lack is anybody's fault.
const dueSlack = int64(5 * wire.Second)

// Why ranks the causes of the holes in a selection, given what the nodes have heard from the sites.
func (e *Service) Why(ctx context.Context, asker string, s wire.Selection, contacts wire.Sites) (why *wire.Why, _ error) {
	if err := checkRange(s); err != nil {
		return nil, err
	}
	q := wire.AvailabilityQuery{Metric: s.Metric, From: s.From, To: s.To, Match: s.Match}
	err := e.withPlan(takingTargets(ctx), asker, s, view.HeldSpan, func(p *plan) (err error) {
		i := &inquest{
			availability: &availability{Service: e, AvailabilityQuery: q, asker: asker, plan: p},
			now:          e.Now().UnixMilli(), contacts: map[string]wire.SiteContact{}, blame: map[string]map[culprit]weight{},
		}
		for _, site := range contacts.Sites {
			i.contacts[site.Site] = site
		}
		inventory, err := i.blameHoles(ctx)
		why = &wire.Why{Metric: s.Metric, From: s.From, To: s.To, Inventory: inventory, Causes: i.causes(), Unheard: contacts.Unheard}
		return err
	})
	return why, err
}

// inquest is the making of one [wire.Why].
type inquest struct {
	*availability
	now      int64
	contacts map[string]wire.SiteContact
	// blame has the weight of each machine's holes, by cause.
	blame map[string]map[culprit]weight
}

type culprit struct{ site, machine string }

// weight is the milliseconds in some holes, and their sum with each multiplied by how far its source's limits lie apart.
type weight struct{ time, width float64 }

// blameHoles gives every hole a cause, and returns the version of the inventory that it has used.
func (i *inquest) blameHoles(ctx context.Context) (uint64, error) {
	answer, err := i.answerOn(ctx, Request{Asker: i.asker, OmitEnded: true, WithinLives: true, Scrapes: true, Query: wire.Query{
		Metric: i.Metric, From: i.From, To: i.To, Match: i.Match, Then: "integral", Across: "count",
	}}, i.plan)
	if err == nil {
		err = memory.Grow(ctx, int64(i.plan.sources)*servedBytes)
	}
	if err != nil {
		return 0, err
	}
	i.addLives()
	for some := range slices.Chunk(answer.Sources, listedAtOnce) {
		names := make([]string, len(some))
		for n := range some {
			names[n] = some[n].Machine
		}
		listed, err := i.holesOf(ctx, i.Metric, slices.Compact(names), i.span())
		if err != nil {
			return 0, err
		}
		holes := map[termName]wire.Report{}
		for _, r := range listed.Sources {
			holes[nameIn(&r)] = r
		}
		for n := range some {
			r := &some[n]
			r.Gaps, r.Tails = holes[nameIn(r)].Gaps, holes[nameIn(r)].Tails
			i.blameSource(r)
		}
		memory.Shrink(ctx, AnswerBytes(listed))
	}
	return answer.Inventory, nil
}

func (i *inquest) blameSource(r *wire.Report) {
	s, matched := i.sources[nameIn(r)]
	if !matched {
		return
	}
	limits := s.totalLimits(i.Metric)
	apart := max(limits.Max, 0) - min(limits.Min, 0)
	if r.LimitsBroken {
		apart = math.Inf(1)
	}
	listed := 0.0
	add := func(cause string, time float64) {
		listed += time
		i.add(cause, s, weight{time, time * apart})
		if math.IsInf(apart, 1) {
			i.add(wire.CauseNoLimit, s, weight{time, apart})
		}
	}
	losses := view.LossesOf(i.plan.snapshot, s.Source)
	addHole := func(cause string, from, to int64) {
		within := i.span().Intersect(model.Span{From: from, To: min(to, s.End)})
		lost := float64(losses.Retracted(within) + losses.GivenUp(within))
		add(wire.CauseLost, lost)
		add(cause, i.timeIn(within.From, within.To)-lost)
	}
	for _, gap := range r.Gaps {
		addHole(i.causeOfPast(s, gap.To, wire.CauseGap), gap.From, gap.To)
	}
	for _, tail := range r.Tails {
		if tail.To == 0 || tail.To >= i.now {
			addHole(i.causeOfSilence(s, tail.From), tail.From, cmp.Or(tail.To, model.Forever))
		} else {
			addHole(i.causeOfPast(s, tail.To, wire.CauseSilent), tail.From, tail.To)
		}
	}
	// A level also lacks what no listed hole has: pauses without a hold, and readings that could be held into the range.
	unlisted := float64(r.Missing*s.Period) - listed
	if r.HoldUnknown || s.Doubted() != nil {
		add(wire.CauseNoHold, unlisted)
	} else if listed == 0 {
		add(i.causeOfPast(s, i.From, wire.CauseGap), min(unlisted, float64(s.Period)))
	}
}

// causeOfPast returns the cause of a hole that has ended at a time: a backlog that reaches back to it, or else the usual one.
func (i *inquest) causeOfPast(s servedSource, end int64, usual string) string {
	if backlog := i.contacts[s.Machine.Site].Backlog; backlog > 0 && i.now-int64(backlog) < end {
		return wire.CauseBacklog
	}
	return usual
}

// causeOfSilence returns the cause of a tail that has lasted since a time.
func (i *inquest) causeOfSilence(s servedSource, since int64) string {
	return causeOfSilence(i.contacts[s.Machine.Site], since, 2*max(s.Period, s.Interval, s.Hold)+dueSlack, i.now)
}

// causeOfSilence judges a tail by its site's contacts, given how long a healthy source may go unheard.
func causeOfSilence(site wire.SiteContact, since, patience, now int64) string {
	switch due := since + patience; {
	case site.Heard > due:
		return wire.CauseSilent
	case site.Refused > site.Heard:
		return wire.CauseToken
	case now < due:
		return wire.CauseNotDue
	case now < site.Heard+patience: // the site's next write is not due yet
		return wire.CauseSilent
	}
	return wire.CauseLink
}

func (i *inquest) add(cause string, s servedSource, more weight) {
	if more.time <= 0 {
		return
	}
	if i.blame[cause] == nil {
		i.blame[cause] = map[culprit]weight{}
	}
	key := culprit{s.Machine.Site, s.Machine.Name}
	w := i.blame[cause][key]
	i.blame[cause][key] = weight{w.time + more.time, w.width + more.width}
}

// causes ranks what has been blamed: by width, unless that is infinite or nothing, and otherwise by time.
func (i *inquest) causes() []wire.Cause {
	var total weight
	for cause, culprits := range i.blame {
		for _, w := range culprits {
			if cause != wire.CauseNoLimit {
				total = weight{total.time + w.time, total.width + w.width}
			}
		}
	}
	share := func(w weight) float64 { return w.width / total.width }
	if total.width == 0 || math.IsInf(total.width, 1) {
		share = func(w weight) float64 { return w.time / total.time }
	}
	causes := []wire.Cause{}
	for name, culprits := range i.blame {
		cause := wire.Cause{Cause: name, What: advice[name].what, Who: advice[name].who, Mend: advice[name].mend}
		sites, machines := map[string]float64{}, map[string]float64{}
		for c, w := range culprits {
			cause.Share += share(w)
			sites[c.site] += share(w)
			machines[c.machine] += share(w)
		}
		if name == wire.CauseNoLimit {
			cause.Share = math.Inf(1)
		}
		cause.MachineCount, cause.Sites, cause.Machines = len(machines), heaviest(sites), heaviest(machines)
		causes = append(causes, cause)
	}
	slices.SortFunc(causes, func(a, b wire.Cause) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), strings.Compare(a.Cause, b.Cause))
	})
	for n := range causes {
		causes[n].Share = min(causes[n].Share, 1)
	}
	return causes
}

// heaviest returns the names with the greatest shares.
func heaviest(shares map[string]float64) []string {
	names := slices.SortedFunc(maps.Keys(shares), func(a, b string) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), strings.Compare(a, b)) })
	return names[:min(len(names), wire.MaxBlamed)]
}
