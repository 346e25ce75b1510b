package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// joinUnseen adds to the result of the listed series the pairs of which one is unseen.
func (m matching) joinUnseen(v, many, one vector, op stepOperator, steps int) (vector, error) {
	by := newGrouping(m.MatchingLabels, !m.On)
	listed, hidden := one.parted()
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
	type pair struct {
		many, one int
		// rivals are the listed partners. Where one of them is certain, an unseen one would be an error.
		rivals vector
	}
	groups, index := by.split(listed)
	_, rows := everyLabel.split(v)
	pairs, count, builder := make([][]pair, len(v)), 0, labels.NewBuilder(labels.EmptyLabels())
	for i := range met {
		if err := cmp.Or(m.ctx.Err(), m.reserve(count, len(met[i]), steps)); err != nil {
			return nil, err
		}
		for _, j := range met[i] {
			s, p := m.headOf(builder, many[i], one[j], by.set()), pair{many: i, one: j}
			if k, found := index[string(by.keyOf(nil, many[i]))]; found && one[j].isUnseen() {
				p.rivals = groups[k]
			}
			key := string(everyLabel.keyOf(nil, s))
			if _, found := rows[key]; !found {
				s.Points = make([]bounds.Point, steps)
				rows[key], v, pairs = len(v), append(v, s), append(pairs, nil)
			}
			pairs[rows[key]], count = append(pairs[rows[key]], p), count+1
		}
	}
	return v, m.each(len(v), steps*(1+count/max(len(v), 1)), func(row int) {
		counted := make([]bool, steps)
		for k, p := range pairs[row] {
			if k > 0 && p.many != pairs[row][k-1].many {
				clear(counted)
			}
			addPair(&v[row], many[p.many], one[p.one], p.rivals, op, counted)
		}
	})
}

// addPair counts a series of the many once at each step, since it can have only one partner.
func addPair(into *Series, many, one Series, rivals vector, op stepOperator, counted []bool) {
	for step, p := range many.Points {
		q := one.Points[step]
		if p.Presence == bounds.Absent || q.Presence == bounds.Absent ||
			slices.ContainsFunc(rivals, func(s Series) bool { return s.Points[step].Presence == bounds.Certain }) {
			continue
		}
		orElse(&into.Points[step], op(p, q, step))
		switch {
		case !into.isUnseen() || counted[step]:
		case many.isUnseen():
			into.unseen.most[step] += many.unseen.most[step]
		default:
			into.unseen.most[step]++
		}
		counted[step] = true
	}
}

// headOf is [matching.labels] for series that may be unseen. An open label stays open whatever the partner has, and so do
// those that it chooses. Otherwise a hole would count again for each partner that becomes known.
func (m matching) headOf(b *labels.Builder, many, one Series, matched points.Names) Series {
	open, included := many.open(), points.Only(m.Include...)
	if open.And(matched).IsEmpty() {
		included = included.And(one.open())
	} else {
		one.Labels = labels.EmptyLabels()
	}
	if !m.keepsName {
		open = open.Without(NameLabel)
	}
	if m.Card == parser.CardOneToOne && m.On {
		open = open.And(matched)
	} else if m.Card == parser.CardOneToOne {
		open = open.Without(m.MatchingLabels...)
	}
	open = open.Without(m.Include...).Or(included)
	return Series{Labels: m.labels(b, many.Labels, one.Labels), unseen: opening(open, make([]float64, len(many.Points)))}
}
