package expr

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// joinSeries is [matching.joinListed] where late scrapes can make more partners known. A series of the many has one point
// at each step, however many they are, so that no later answer counts it more often.
func (m matching) joinSeries(many, one vector, steps int) (vector, error) {
	by := joiningBy(m.VectorMatching)
	listed, hidden := one.parted()
	groups, index := by.split(listed)
	if err := m.checkOneSide(groups, many, steps); err != nil {
		return nil, err
	}
	needed := by.set().Or(points.Only(m.Include...))
	for i, s := range hidden { // those that differ in no label that counts here are as good as one
		hidden[i].Labels = grouping{needed.Listed, needed.AllBut}.labels(s.Labels)
		hidden[i].unseen = &unseen{open: s.unseen.open.And(needed), most: s.unseen.most}
	}
	hidden, err := hidden.merged()
	if err != nil {
		return nil, err
	}
	one = slices.Concat(listed, hidden)
	met, err := m.meeting(many, one, by.set())
	if err != nil {
		return nil, err
	}
	own, pairs := make([]vector, len(many)), 0
	var key []byte
	for i, s := range many {
		key = by.keyOf(key, s)
		if group, found := index[string(key)]; found {
			own[i] = groups[group]
		}
		pairs += len(own[i]) + len(met[i])
	}
	if err := m.reserve(0, pairs, steps); err != nil {
		return nil, err
	}
	rows := make([]vector, len(many))
	err = m.inRuns(len(many), steps*(1+pairs/max(len(many), 1))+labelPoints, func(from, to int) error {
		j := joiner{matching: m, matched: by.set(), builder: labels.NewBuilder(labels.EmptyLabels())}
		for i := from; i < to; i++ {
			partners := slices.Clip(own[i])
			for _, k := range met[i] {
				if own[i] == nil || one[k].isUnseen() {
					partners = append(partners, one[k])
				}
			}
			rows[i] = j.join(&many[i], partners, len(own[i]))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(rows...).merged()
}

// firstCertain returns the index of the first series that certainly has a point at a step, or -1.
func (v vector) firstCertain(step int) int {
	for i := range v {
		if v[i].presence(step) == bounds.Certain {
			return i
		}
	}
	return -1
}

// joiner joins one series of the many at a time.
type joiner struct {
	matching
	matched points.Names
	builder *labels.Builder
}

// join returns the results of a series. So many of its partners, which come first, certainly have its key. Two partners at once
// would be an error, and the bounds are for the cases without that.
func (j *joiner) join(s *Series, partners vector, own int) (rows vector) {
	steps := s.steps()
	if own != 1 || s.isUnseen() {
		return j.joinSteps(s, partners, own)
	}
	// At most steps the one partner is certain, so the others have no say.
	j.pack(s)
	sole, doubts := partners[0].column, Series{Labels: s.Labels}
	for step := range sole.EachUnusual {
		if sole.Presence(step) == bounds.Certain || s.column.IsAbsent(step) {
			continue
		}
		if doubts.column == nil {
			doubts.column = j.newColumn(steps)
			doubts.column.Reset(steps)
		}
		doubts.put(step, s.at(step))
		s.column.Drop(step)
	}
	result := j.headOf(s, []*Series{&partners[0]})
	result.column = s.column
	result.column.Combine(sole, j.columnwise, j.op)
	if doubts.column != nil {
		rows = j.joinSteps(&doubts, partners, own)
	}
	isTwin := func(row Series) bool { return !row.isUnseen() && labels.Equal(row.Labels, result.Labels) }
	i := slices.IndexFunc(rows, isTwin)
	if i >= 0 {
		for step := range rows[i].Points {
			if rows[i].Points[step].Presence != bounds.Absent {
				result.column.Put(step, &rows[i].Points[step])
			}
		}
		rows = slices.Delete(rows, i, i+1)
	}
	if !result.hasPoint() {
		return rows
	}
	return append(vector{result}, rows...)
}

// joinSteps is join, for one step after another.
func (j *joiner) joinSteps(s *Series, partners vector, own int) (rows vector) {
	var chosen, before []*Series
	row := 0
	for step := range s.steps() {
		if s.presence(step) == bounds.Absent {
			continue
		}
		possible := partners
		switch sure := partners[:own].firstCertain(step); {
		case sure < 0:
		case partners[sure+1:own].firstCertain(step) >= 0:
			continue
		default:
			possible = partners[sure : sure+1]
		}
		var result bounds.Point
		chosen = chosen[:0]
		for k := range possible {
			if possible[k].presence(step) == bounds.Absent {
				continue
			}
			if p := j.op(s.at(step), possible[k].at(step), step); p.Presence != bounds.Absent {
				chosen = append(chosen, &possible[k])
				orElse(&result, p)
			}
		}
		if len(chosen) == 0 {
			continue
		}
		if !slices.Equal(chosen, before) {
			rows, row = j.with(rows, j.headOf(s, chosen), s.steps())
			before, chosen = chosen, before
		}
		rows[row].Points[step] = result
		if rows[row].isUnseen() {
			rows[row].unseen.most[step] = s.most(step)
		}
	}
	return rows
}

// with returns a few series among which one is like a head, and where that is.
func (j *joiner) with(v vector, head Series, steps int) (vector, int) {
	for i := range v {
		if slices.Equal(everyLabel.keyOf(nil, v[i]), everyLabel.keyOf(nil, head)) {
			return v, i
		}
	}
	head.Points = j.absentPoints(steps)
	if head.isUnseen() {
		head.unseen.most = make([]float64, steps)
	}
	return append(v, head), len(v)
}

// headOf is [matching.labels] for a series that may be unseen, and any one of some partners. A label that it takes from them
// is open, unless they all have the same.
func (j *joiner) headOf(many *Series, partners []*Series) Series {
	open := many.open()
	if !j.keepsName {
		open = open.Without(namingLabels...)
	}
	if j.Card == parser.CardOneToOne && j.On {
		open = open.And(j.matched)
	} else if j.Card == parser.CardOneToOne {
		open = open.Without(j.MatchingLabels...)
	}
	doubted := slices.DeleteFunc(slices.Clone(j.Include), func(name string) bool {
		return !slices.ContainsFunc(partners, func(s *Series) bool {
			return s.open().Has(name) || s.Labels.Get(name) != partners[0].Labels.Get(name)
		})
	})
	shared := partners[0].Labels
	if len(doubted) > 0 {
		shared = labels.NewBuilder(shared).Del(doubted...).Labels()
	}
	return Series{Labels: j.labels(j.builder, many.Labels, shared), unseen: opening(open.Without(j.Include...).Or(points.Only(doubted...)), nil)}
}
