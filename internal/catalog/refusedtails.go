package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// What a site could not declare may be any machines with any labels and values, which is what the tail of a target without limits hides.
// So for questions each such site has a machine [wire.RefusedMachine], and the figures of other sites can still be given.

// refusedTails is a counted catalog with those machines, for one list of refusals.
type refusedTails struct {
	of      *Waiting
	horizon int64
	*Catalog
	// added has the names of the targets, which the catalog before has no ids for.
	added []string
}

const (
	refusedTarget = wire.TargetPrefix + "refused/tail"
	refusedPeriod = int64(wire.Second)
)

// hasRefusedTails tells whether [Catalog.Counted] has any. The nodes of an earlier release would not know them.
func (s *Catalog) hasRefusedTails() bool {
	return s.waiting != nil && len(s.waiting.Refused) > 0 && s.cluster.Features >= wire.DatedFeatures && s.corrected != nil
}

// movesRefusedTails tells whether a change may give them other ids.
func (s *Catalog) movesRefusedTails(c *Change, next *Catalog) bool {
	return (s.hasRefusedTails() || next.hasRefusedTails()) && (c.Waiting != nil || len(c.Slices) > 0 || c.Horizon != s.Horizon)
}

// WithRefused adds the tails that touch a question to its entry for late descriptions, which may be of no machine. The entry gets another id.
func (s *Catalog) WithRefused(late wire.Correction, metric string, matchers Matchers, span model.Span) wire.Correction {
	if !s.hasRefusedTails() {
		return late
	}
	site := ""
	for _, r := range s.RefusedAmong(metric, matchers, wire.Span{From: span.From, To: span.To}) {
		if late.Machines == 0 {
			late = wire.Correction{Kind: wire.Late, From: r.From}
		}
		late.ID, late.Metric = fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(late.ID, r))), ""
		late.From, late.To, late.Made = min(late.From, r.From), max(late.To, cmp.Or(r.To, wire.MaxTime)), max(late.Made, r.From)
		late.Machine, late.Machines, site = wire.RefusedMachine(r.Site), late.Machines+one(r.Site != site), r.Site
	}
	return late
}

// HasTailFor tells whether a counted catalog has a tail that stands for a refusal, in questions that name no machines.
func (s *Catalog) HasTailFor(r *wire.Refused, matchers Matchers) bool {
	testsNames := slices.ContainsFunc(matchers, func(m *Matcher) bool { return m.Name == MachineLabel })
	return s.IsCounted() && s.hasRefusedTails() && s.declared.hasRoomForTail(r.Site) && !testsNames
}

func (s *Catalog) hasRoomForTail(site string) bool {
	return len(s.sites[site]) > 0 && s.Machine(wire.RefusedMachine(site)) == nil
}

// withRefusedTails adds the machines to a catalog that has the voids and the unnamed machines of s.
func (s *Catalog) withRefusedTails(from *Catalog) *refusedTails {
	index := s.correctedIndex()
	known := index.refused.Load()
	if known != nil && known.of == s.waiting && known.horizon == s.Horizon {
		return known
	}
	bySite := map[string][]wire.Refused{}
	for _, r := range s.Refused() {
		if s.hasRoomForTail(r.Site) {
			bySite[r.Site] = append(bySite[r.Site], r)
		}
	}
	c, metric := from.Next(), from.metricIDs[refusedTarget]
	if metric == 0 {
		c.Metrics, metric = []string{refusedTarget}, uint32(len(from.metrics)+1)
	}
	c.LastMachine |= partIDs - 1
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		home, tail := s.slices[s.sites[site][0]], tailOf(bySite[site])
		tail.Metric = metric
		c.LastMachine++
		c.Machines = append(c.Machines, &Machine{
			ID: c.LastMachine, Slice: uint32(len(from.slices) + len(c.Slices)), Shard: home.Shard,
			Name: wire.RefusedMachine(site), Site: site, Start: tail.Start, End: tail.End, Streams: []Stream{tail},
		})
		c.Slices = append(c.Slices, SlicePlan{site, home.Shard, home.Region})
	}
	known = &refusedTails{s.waiting, s.Horizon, from.Apply(c), c.Metrics}
	index.refused.Store(known)
	return known
}

// tailOf returns the target that covers the refusals of one site.
func tailOf(all []wire.Refused) Stream {
	var span model.Span
	var names []string
	for _, r := range all {
		span = cover(span, model.Span{From: model.Floor(r.From, refusedPeriod), To: model.Ceil(cmp.Or(r.To, wire.MaxTime), refusedPeriod)})
		names = append(names, r.Metrics...)
	}
	if span.To >= wire.MaxTime {
		span.To = NoEnd
	}
	var rules []wire.Rule
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		rules = append(rules, wire.Rule{Metric: name})
		if prefix, isPrefix := strings.CutSuffix(name, "*"); isPrefix {
			rules[len(rules)-1] = wire.Rule{Pattern: regexp.QuoteMeta(prefix) + "(?s:.*)"}
		}
	}
	profile, err := newProfile(rules)
	if err != nil { // they are too many
		profile, _ = newProfile([]wire.Rule{{Pattern: "(?s:.*)"}})
	}
	return Stream{
		Period: refusedPeriod, Hold: refusedPeriod, Start: span.From, FirstEpoch: span.From, End: span.To,
		Min: scrape.Unlimited.Min, Max: scrape.Unlimited.Max, Target: &Target{Profile: profile},
	}
}
