package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A restore joins two archives, in which one history may have two names: NAME and NAME@TIME or NAME@START, or JOB@DATE and JOB. No declaration
// can refuse that, so questions settle it. Where both names have the same source, the junior one yields to the senior.
// If they agree on the site and labels, the junior does not count there. Otherwise nobody knows which is right, and it is a tail.

// yieldsHistories tells whether all nodes plan questions so.
func (s *Catalog) yieldsHistories() bool {
	return s.cluster != nil && s.cluster.Features >= placement.DatedFeatures
}

// seniorsOf returns the other names of a machine to which one of its names yields. Its own name comes first, then those under
// which restores have put some of its terms, and then its histories. Within a kind, a name that sorts later is senior.
func (s *Catalog) seniorsOf(name string, index *correctedIndex) []string {
	if owner := index.owners[name]; slices.Contains(index.splits[owner], name) {
		return append(slices.DeleteFunc(slices.Clone(index.splits[owner]), func(other string) bool { return other <= name }), owner)
	}
	if owner := index.doubtedSplits[name]; owner != "" {
		return []string{owner}
	}
	history := s.Machine(name)
	owner := s.ownerOfHistory(history, index)
	if owner == "" {
		return nil
	}
	seniors := append([]string{owner}, index.splits[owner]...)
	for _, other := range index.histories[history.Label(wire.HistoryOf)] {
		if other > name && s.ownerOfHistory(s.Machine(other), index) == owner {
			seniors = append(seniors, other)
		}
	}
	return seniors
}

// isSplit tells whether a restore has put a term of some owner under another name. The identities from backups that name no
// archive prove nothing, since two machines can share them.
func (s *Catalog) isSplit(m *Machine, owner string) bool {
	if m.Label(wire.HistoryOf) != "" || m.Label(wire.LostTerm) != "" {
		return false
	}
	return s.Terms(m.Name)[0].Term() > 1 || slices.ContainsFunc(strings.Fields(m.Identities), func(id string) bool {
		return !strings.HasPrefix(id, wire.IdentityTag("")) && slices.Contains(strings.Fields(s.Machine(owner).Identities), id)
	})
}

// ownerOfHistory returns the machine that a term's label [wire.HistoryOf] names. A history has its machine's start, and so
// follows a machine that a restore has renamed because another has its name.
func (s *Catalog) ownerOfHistory(history *Machine, index *correctedIndex) string {
	owner := history.Label(wire.HistoryOf)
	if owner == "" {
		return ""
	}
	renamed := s.Machine(wire.Alias(owner, history.Start))
	if renamed != nil && renamed.Label(wire.HistoryOf) == "" && index.owners[renamed.Name] == "" {
		return renamed.Name
	}
	return owner
}

// meetsSeniors tells whether any stream of a name lives beside one of a senior name.
func (s *Catalog) meetsSeniors(name string, index *correctedIndex) bool {
	for _, senior := range s.seniorsOf(name, index) {
		for _, m := range s.Terms(name) {
			if slices.ContainsFunc(s.Terms(senior), m.livesBeside) {
				return true
			}
		}
	}
	return false
}

func (m *Machine) livesBeside(other *Machine) bool {
	for i := range m.Streams {
		for j := range other.Streams {
			if a, b := &m.Streams[i], &other.Streams[j]; !m.standing(a).Intersect(other.standing(b)).Empty() {
				return true
			}
		}
	}
	return false
}

// standing returns the time in which the readings of one of the term's streams can stand. A target that ends before its term
// closes with an empty scrape in its last slot.
func (m *Machine) standing(s *Stream) model.Span {
	if s.Target != nil && s.Ended && s.End < m.End {
		return model.Span{From: s.Start, To: s.End - s.Period}
	}
	return model.Span{From: s.Start, To: s.HeldTo()}
}

// outranks tells whether a target of a machine is senior to another of it: JOB to a JOB@DATE with its labels, and a target to its additions.
func (s *Catalog) outranks(senior, junior *Stream) bool {
	if senior.Target == nil || junior.Target == nil || int(max(senior.Metric, junior.Metric)) > len(s.metrics) {
		return false
	}
	high, low := s.MetricName(senior.Metric), s.MetricName(junior.Metric)
	switch {
	case wire.AddedTo(low) == high:
		return true
	case !isEarlier(low) || wire.SeriesOf(high) == wire.SeriesOf(low) || isEarlier(high) && high < low:
		return false
	}
	return slices.Equal(senior.Target.Labels, junior.Target.Labels)
}

// targetsOverlap tells whether a target of a term gives what a senior one does at the same time. The terms of other slices
// are left out, since each slice remembers the result.
func (s *Catalog) targetsOverlap(m *Machine) bool {
	for i := range m.Streams {
		junior := &share{Stream: &m.Streams[i]}
		if junior.Target == nil || int(junior.Metric) > len(s.metrics) || !strings.Contains(s.MetricName(junior.Metric), "@") {
			continue
		}
		for _, term := range s.Terms(m.Name) {
			overlaps := func(senior Stream) bool {
				return !m.standing(junior.Stream).Intersect(term.standing(&senior)).Empty() && s.outranks(&senior, junior.Stream) && junior.isLike(&share{Stream: &senior})
			}
			if term.Slice == m.Slice && slices.ContainsFunc(term.Streams, overlaps) {
				return true
			}
		}
	}
	return false
}

// touchesSeniority tells whether a change is of a machine that has several names, or may give one a second.
func (s *Catalog) touchesSeniority(c *Change, next *Catalog) bool {
	hasOtherName := func(m *Machine) bool {
		if m == nil {
			return false
		}
		if old := s.Machine(m.Name); old != nil && old.Identities != m.Identities {
			return true
		}
		if strings.Contains(m.Name, "@") && (m.Label(wire.HistoryOf) != "" || next.namesakeOf(m) != nil || next.Machine(m.Name) != nil && next.ownerOf(m) != "") {
			return true
		}
		index := s.correctedIndex()
		return index.owners[m.Name] != "" || index.namesakes[m.Name] || index.histories[m.Name] != nil ||
			index.histories[m.Name[:max(strings.LastIndex(m.Name, "@"), 0)]] != nil
	}
	return next.hasAliases && (slices.ContainsFunc(c.Machines, hasOtherName) || slices.ContainsFunc(c.Dropped, func(id uint32) bool { return hasOtherName(s.MachineByID(id)) }))
}

// yieldToSeniors has the parts of a machine give up what a senior name or target counts.
func (s *Catalog) yieldToSeniors(name string, voids []Correction, byMetric map[uint32][]part) {
	if !s.yieldsHistories() {
		return
	}
	seniors := sharesOf(s.Terms(name), voids, s.MetricName)
	for _, senior := range s.seniorsOf(name, s.correctedIndex()) {
		if last := s.Machine(senior); last != nil {
			seniors = append(seniors, sharesOf(s.Terms(senior), standingVoids(last.Corrections), s.MetricName)...)
		}
	}
	seniors = standingShares(seniors)
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		for i := range seniors {
			var parts []part
			for _, p := range byMetric[metric] {
				parts = append(parts, s.yieldToSenior(&p, &seniors[i])...)
			}
			byMetric[metric] = parts
		}
	}
}

// standingShares returns the times in which the readings of some shares can stand. A last hold gets a share of its own.
// Retracted time is a hole, so a junior's readings count beside it.
func standingShares(shares []share) (left []share) {
	for _, s := range shares {
		spans := []model.Span{s.span.Intersect(s.term.standing(s.Stream))}
		if s.span.To == s.End {
			spans = append(spans, model.Span{From: s.End, To: s.term.standing(s.Stream).To})
		}
		for _, span := range slices.DeleteFunc(spans, model.Span.Empty) {
			for _, s.span = range model.Subtract([]model.Span{span}, s.retracted()) {
				left = append(left, s)
			}
		}
	}
	return left
}

// yieldToSenior returns what counts of a part beside a share.
func (s *Catalog) yieldToSenior(p *part, senior *share) []part {
	junior := share{Stream: &p.Stream, term: p.term, metric: s.MetricName(p.Metric)}
	isRival := senior.term.Name != p.term.Name || s.outranks(senior.Stream, junior.Stream)
	if !isRival || p.storedAs == 0 || junior.isOnlyATail() || !junior.isLike(senior) {
		return []part{*p}
	}
	taken := senior.span
	if p.term.standing(&p.Stream).Intersect(taken).Empty() {
		return []part{*p}
	}
	taken.From = model.Floor(taken.From, p.Period)
	if taken.To < model.MaxTime {
		taken.To = model.Ceil(taken.To, p.Period)
	}
	agrees := junior.agreesWith(senior) && senior.span.From < senior.End // or the senior's last reading may be held there
	agrees = agrees && s.correctedIndex().doubtedSplits[p.term.Name] != senior.term.Name
	parts := p.within(model.Subtract([]model.Span{p.life()}, []model.Span{taken}))
	both := p.life().Intersect(taken)
	shared, coversAll := sharedWith(&junior, senior)
	for i := range parts {
		if before := &parts[i]; before.End <= taken.From { // its last reading is not held into the senior's time
			before.Resumes = min(before.Until(), taken.From)
		}
	}
	if both.Empty() || agrees && coversAll {
		return parts
	}
	rest := p.within([]model.Span{both})[0]
	if agrees && shared != nil {
		rest.Target = new(*p.Target)
		rest.Target.LeftOut = slices.Sorted(slices.Values(append(shared, p.Target.LeftOut...)))
	} else {
		rest.makeTail()
	}
	return append(parts, rest)
}

// agreesWith tells whether two shares have the same site and labels, apart from [wire.HistoryOf].
func (s *share) agreesWith(other *share) bool {
	own := func(m *Machine) []Label {
		return slices.DeleteFunc(slices.Clone(m.Labels), func(l Label) bool { return l.Name == wire.HistoryOf })
	}
	return s.term.Site == other.term.Site && slices.Equal(own(s.term), own(other.term)) &&
		(s.Target == nil || other.Target == nil || slices.Equal(s.Target.Labels, other.Target.Labels))
}

// sharedWith returns the metrics of a junior share that a like senior gives too, and whether those are all that it has.
// The metrics are nil if patterns keep them from being named.
func sharedWith(junior, senior *share) (shared []string, coversAll bool) {
	if junior.Target == nil {
		return nil, true
	} else if senior.Target == nil {
		return []string{senior.metric}, false
	}
	low, high := junior.Target.Profile.Compiled().Rules(), senior.Target.Profile.Compiled().Rules()
	isPattern := func(r wire.Rule) bool { return r.Metric == "" }
	coversAll = !slices.ContainsFunc(low, func(r wire.Rule) bool {
		if isPattern(r) {
			return !slices.ContainsFunc(high, r.AllowsAs) || slices.ContainsFunc(senior.Target.LeftOut, junior.gives)
		}
		return junior.gives(r.Metric) && !senior.gives(r.Metric)
	})
	if slices.ContainsFunc(low, isPattern) && slices.ContainsFunc(high, isPattern) {
		return nil, coversAll
	}
	for _, r := range slices.Concat(low, high) {
		if !isPattern(r) && junior.gives(r.Metric) && senior.gives(r.Metric) && !slices.Contains(shared, r.Metric) {
			shared = append(shared, r.Metric)
		}
	}
	return shared, coversAll
}
