package listings

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A reading that is not saved leaves a hole only within a source that is declared as it was taken. Anywhere else, totals are
// complete without it. So whoever feeds an archive compares all that it has seen with the listing.

// Sighting is time in which a feeder had readings of one source, or should have had them.
type Sighting struct {
	model.Span
	// Site and Labels are the machine's. If they are empty or nil, any will do.
	Site   string
	Labels map[string]string
	// Name is the stream's. Target is nil unless that is one.
	Name   string
	Target *wire.Target
	// Lived is false if readings were only due, which says nothing against a retirement.
	Lived bool
}

// Kind is the reason for a [Lack].
type Kind int

const (
	// Undeclared means that no term has the stream.
	Undeclared Kind = iota + 1
	// BeforeStart is time before the stream's start, its history and its waiting readings.
	BeforeStart
	// BeforeTerm is later time in which the stream has ended, or is in no term, before a term that has it.
	BeforeTerm
	// AfterEnd is time after the last end of the stream or its machine.
	AfterEnd
	// Ceded is time outside a plain stream in which a target answers for its metric. Totals do not lack the machine then.
	Ceded
	// OtherLabels is time of the stream in a term with another site or other labels.
	OtherLabels
	// OtherRules is time of a target with other labels, or without some rules.
	OtherRules
)

// Lack is a part of a sighting for which a listing has no place.
type Lack struct {
	Sighting
	Kind Kind
	// Term is the one that has the stream then, or else next, or else last. It is nil if none has it.
	Term *wire.Machine
	// Rules are those of a target for which no source stands in all of the time.
	Rules []wire.Rule
}

// Uncovered returns, for each sighting in order of time, the parts from a horizon on that lie in no source of a machine's
// terms, as those are listed at all sites. Time in which readings wait is covered. So are a target's metrics for which a plain
// stream stands, or another target with its labels.
func Uncovered(seen []Sighting, terms []wire.Machine, horizon int64) (lacks []Lack) {
	for _, s := range seen {
		s.From = max(s.From, horizon)
		for _, l := range s.cut(terms) {
			switch {
			case l.Empty(), l.Kind == AfterEnd && !l.Lived, l.Kind == OtherRules && l.Target == nil:
			case l.Kind == OtherLabels:
				lacks = append(lacks, l)
			case l.Target == nil:
				lacks = append(lacks, l.cede(terms)...)
			default:
				lacks = append(lacks, l.besideOthers(terms)...)
			}
		}
	}
	return lacks
}

// TimeOf returns the time of a listed term.
func TimeOf(term *wire.Machine) model.Span {
	return model.Span{From: sinceOf(term), To: endOf(term.End)}
}

// Reach returns the slots of a stream in the term with some index, and those before them in which its readings wait.
func Reach(terms []wire.Machine, at int, name string) model.Span {
	term := &terms[at]
	s := term.Streams[name]
	period := int64(s.Period)
	reach := model.Span{From: max(firstSlot(term, s), model.Ceil(term.SinceOf(s), period)), To: lastSlotEnd(term, s)}
	if s.Waiting == nil {
		return reach
	}
	for i := range slices.Backward(terms[:at]) {
		if before, has := terms[i].Streams[name]; has {
			if *s.Waiting < lastSlotEnd(&terms[i], before) { // every term lists those that wait before the start
				return reach
			}
			break
		}
	}
	reach.From = min(reach.From, model.Floor(*s.Waiting, period))
	return reach
}

// ResumesFrom returns the earliest [wire.Stream.Since] that a stream can have in the term with some index, and the end of its own
// that it had before that term. Both are zero if it had none. Other machines' terms may come first.
func ResumesFrom(terms []wire.Machine, at int, name string) (from, ended int64) {
	term := &terms[at]
	for i := at - 1; i >= 0 && terms[i].Name == term.Name; i-- {
		if terms[i].Site != term.Site || !maps.Equal(terms[i].Labels, term.Labels) {
			from = max(from, *cmp.Or(terms[i].End, term.Since))
		}
		if before, has := terms[i].Streams[name]; has && before.End != nil {
			return max(model.Ceil(from, int64(before.Period)), *before.End), *before.End
		} else if has {
			break
		}
	}
	return 0, 0
}

func firstSlot(term *wire.Machine, s wire.Stream) int64 {
	return model.Floor(min(endOf(s.Waiting), *cmp.Or(s.History, s.Start, term.Start, new(int64))), int64(s.Period))
}

func lastSlotEnd(term *wire.Machine, s wire.Stream) int64 {
	if end := cmp.Or(s.End, term.End); end != nil {
		return model.Ceil(*end, int64(s.Period))
	}
	return model.Forever
}

// cut divides a sighting at the edges of its stream's lives, and says what each part may lack. Some are empty.
func (s Sighting) cut(terms []wire.Machine) (parts []Lack) {
	var last *wire.Machine
	upTo := func(end int64, kind Kind) {
		part := Lack{s, kind, last, cmp.Or(s.Target, new(wire.Target)).Profile}
		part.To, s.From = min(s.To, end), max(s.From, end)
		parts = append(parts, part)
	}
	for i := range terms {
		stream, has := terms[i].Streams[s.Name]
		if !has {
			continue
		}
		isFirst, reach := last == nil, Reach(terms, i, s.Name)
		if last = &terms[i]; isFirst {
			upTo(firstSlot(last, stream), BeforeStart)
		}
		if upTo(reach.From, BeforeTerm); s.fits(last) {
			upTo(reach.To, OtherRules)
		} else {
			upTo(reach.To, OtherLabels)
		}
	}
	if last == nil {
		upTo(model.Forever, Undeclared)
	} else {
		upTo(model.Forever, AfterEnd)
	}
	return parts
}

func (s Sighting) fits(term *wire.Machine) bool {
	return cmp.Or(s.Site, term.Site) == term.Site && (s.Labels == nil || maps.Equal(s.Labels, term.Labels))
}

// other is a source of the same machine, under the same site and labels.
type other struct {
	model.Span
	name   string
	target *wire.Target
}

// others returns those that count in some of a lack's time, cut to that.
func (l Lack) others(terms []wire.Machine) (found []other) {
	for i := range terms {
		if !l.fits(&terms[i]) {
			continue
		}
		for name, s := range terms[i].Streams {
			if both := Reach(terms, i, name).Intersect(l.Span); !both.Empty() && name != l.Name && (s.Target == nil || !s.Target.Aside) {
				found = append(found, other{both, name, s.Target})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b other) int { return cmp.Compare(a.name, b.name) })
	return found
}

// cede marks the parts of a plain stream's lack in which a target answers.
func (l Lack) cede(terms []wire.Machine) (lacks []Lack) {
	var ceded []model.Span
	for _, o := range l.others(terms) {
		if !wire.IsTarget(l.Name) && Answers(o.target, l.Name) {
			ceded = append(ceded, o.Span)
		}
	}
	ceded = model.Union(ceded, math.MaxInt)
	for _, l.Span = range model.Subtract([]model.Span{l.Span}, ceded) {
		lacks = append(lacks, l)
	}
	l.Kind = Ceded
	for _, l.Span = range ceded {
		lacks = append(lacks, l)
	}
	slices.SortFunc(lacks, func(a, b Lack) int { return cmp.Compare(a.From, b.From) })
	return lacks
}

// besideOthers returns the parts of a target's lack with the rules for which nothing stands.
func (l Lack) besideOthers(terms []wire.Machine) (lacks []Lack) {
	if l.Kind == OtherRules {
		l.Rules = Beyond(l.Target, cmp.Or(l.Term.Streams[l.Name].Target, l.Target))
	}
	if len(l.Rules) == 0 {
		return nil
	}
	others, edges := l.others(terms), []int64{l.From, l.To}
	for _, o := range others {
		edges = append(edges, o.From, o.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, to := range edges[1:] {
		part := l
		part.From, part.To, part.Rules = edges[i], to, l.rulesLeftAt(edges[i], others)
		if n := len(lacks); n > 0 && lacks[n-1].To == part.From && slices.Equal(lacks[n-1].Rules, part.Rules) {
			lacks[n-1].To = to
		} else if len(part.Rules) > 0 {
			lacks = append(lacks, part)
		}
	}
	return lacks
}

// rulesLeftAt takes the streams away first, as a tail that was declared for the lack has exactly the rules that they leave.
func (l Lack) rulesLeftAt(t int64, others []other) []wire.Rule {
	var streams, targets []wire.Rule
	for _, o := range others {
		switch {
		case !o.Contains(t):
		case o.target == nil:
			streams = append(streams, wire.Rule{Metric: o.name})
		case maps.Equal(o.target.Labels, l.Target.Labels):
			targets = append(targets, o.target.Profile...)
		}
	}
	left := slices.DeleteFunc(slices.Clone(l.Rules), func(rule wire.Rule) bool { return slices.ContainsFunc(targets, rule.AllowsAs) })
	return RulesBeyond(RulesBeyond(left, streams), targets)
}
