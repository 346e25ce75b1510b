package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

func isScalar(e parser.Expr) bool { return e.Type() == parser.ValueTypeScalar }

// stepOperator combines two points of a step.
type stepOperator func(a, b bounds.Point, step int) bounds.Point

func atAnyStep(op bounds.Operator) stepOperator {
	return func(a, b bounds.Point, _ int) bounds.Point { return op(a, b) }
}

// operation is an operator, with its way for columns. That may be nil.
type operation struct {
	op         stepOperator
	columnwise bounds.Columnwise
}

// apply replaces the points of a series by what the operator makes of them and of another's, where both are there.
func (e *evaluation) apply(o *operation, s *Series, other *bounds.Column) {
	e.pack(s)
	s.column.Combine(other, o.columnwise, o.op)
}

func (c *compiler) binary(e *parser.BinaryExpr, s scope) node {
	if e.Op.IsSetOperator() {
		return c.setOperator(e, s)
	}
	series, other, flipped := sides(e)
	comparison, compares := comparisonOf(e)
	arithmetic, known := bounds.Operators[e.Op.String()]
	op, columnwise := atAnyStep(arithmetic), bounds.Arithmetic[e.Op.String()]
	switch rest := c.restOfShare(e); {
	case compares && e.ReturnBool:
		op, columnwise = atAnyStep(comparison.Bool), comparison.OnColumns(true)
	case compares:
		f := filter{comparison, c.judgeOf(series, s, true), c.judgeOf(other, s, false)}
		op = c.filterOperator(f)
		if !f.judged() {
			columnwise = comparison.OnColumns(false)
		}
	case !known:
		return c.fail(unsupported("the operator "+e.Op.String(), "it is for histograms, which are not stored"))
	case flipped:
		op, columnwise = func(a, b bounds.Point, _ int) bounds.Point { return arithmetic(b, a) }, columnwise.Flipped()
	case rest != nil:
		op, columnwise, other = atAnyStep(bounds.Share), nil, rest
	}
	if compares && c.holes == ignoreHoles {
		op = byShownValues(op, e.ReturnBool)
	}
	if compares && c.Ties {
		op = withTies(op, e.ReturnBool)
	}
	keepsName := compares && !e.ReturnBool
	if !isScalar(other) {
		hasSeries := func(matchers []*labels.Matcher) bool { return c.selector(matchers).hasSeries() }
		m := matching{c.evaluation, e.VectorMatching, operation{op, columnwise}, keepsName, slices.ContainsFunc(parser.ExtractSelectors(e), hasSeries)}
		return both(c.columns(series, s), c.columns(other, s), m.combine)
	}
	operand, how := c.columns(series, s), operation{op, columnwise}
	n := both(operand, c.columns(other, s.reduced()), func(v, scalar vector, steps int) (vector, error) {
		numbers := c.columnOf(&scalar[0])
		return v, c.each(len(v), steps, func(i int) { c.apply(&how, &v[i], numbers) })
	})
	if keepsName {
		return n
	}
	return n.then(vector.withoutNames)
}

// withTies returns a comparison that takes two figures for equal if rounding cannot tell them apart.
func withTies(compare stepOperator, returnsBool bool) stepOperator {
	return func(a, b bounds.Point, step int) bounds.Point {
		if !bounds.Ties(a, b) {
			return compare(a, b, step)
		}
		ruled := compare(a.At(a.Lower), b.At(a.Lower), step)
		if returnsBool {
			return ruled
		}
		a.Presence = ruled.Presence
		return a
	}
}

// restOfShare returns b if an expression is a / (a + b) or a / (b + a), where a is one native question. Otherwise
// it returns nil.
func (c *compiler) restOfShare(e *parser.BinaryExpr) parser.Expr {
	plainly := func(e *parser.BinaryExpr) bool {
		m := e.VectorMatching
		return m == nil || m.Card == parser.CardOneToOne && !m.On && len(m.MatchingLabels) == 0
	}
	whole, ok := Unwrap(e.RHS).(*parser.BinaryExpr)
	if !ok || e.Op != parser.DIV || whole.Op != parser.ADD || !plainly(e) || !plainly(whole) {
		return nil
	}
	part := c.planOf(e.LHS, c.Lookback)
	isPart := func(term parser.Expr) bool {
		p := c.planOf(term, c.Lookback)
		return part != nil && p != nil && p.question() == part.question() && p.shift == part.shift &&
			slices.Equal(p.scales, part.scales)
	}
	switch {
	case isPart(whole.LHS):
		return whole.RHS
	case isPart(whole.RHS):
		return whole.LHS
	}
	return nil
}

// both is the node of an operator between two vectors.
func both(left, right node, combine func(left, right vector, steps int) (vector, error)) node {
	return func(at Instants) (vector, error) {
		l, err := left(at)
		if err != nil {
			return nil, err
		}
		r, err := right(at)
		if err != nil {
			return nil, err
		}
		return combine(l, r, at.Count)
	}
}

// matching is arithmetic or a comparison between two vectors.
type matching struct {
	*evaluation
	*parser.VectorMatching
	operation
	keepsName bool
	// hasSeries tells that some operand may come from targets.
	hasSeries bool
}

func (m matching) combine(many, one vector, steps int) (vector, error) {
	if op := m.op; m.Card == parser.CardOneToMany {
		many, one, m.op = one, many, func(a, b bounds.Point, step int) bounds.Point { return op(b, a, step) }
		m.columnwise = m.columnwise.Flipped()
	}
	err := cmp.Or(m.checkManySide(many, one, steps), m.each(len(one), steps/4+1, func(i int) { m.pack(&one[i]) }))
	if err != nil {
		return nil, err
	}
	if m.hasSeries {
		return m.joinSeries(many, one, steps)
	}
	return m.joinListed(many, one, steps)
}

// joinListed makes a series of every pair that matches. A key may have several series on the side that should have
// one, if they take turns, as a machine's terms do.
func (m matching) joinListed(many, one vector, steps int) (vector, error) {
	by := joiningBy(m.VectorMatching)
	groups, index := by.split(one)
	if err := m.checkOneSide(groups, many, steps); err != nil {
		return nil, err
	}
	partners, starts := make([]vector, len(many)), make([]int, len(many)+1)
	var key []byte
	for i, s := range many {
		key = by.key(key, s.Labels)
		if group, found := index[string(key)]; found {
			partners[i] = groups[group]
		}
		starts[i+1] = starts[i] + len(partners[i])
	}
	err := m.reserve(0, starts[len(many)], steps)
	if err != nil {
		return nil, err
	}
	v := make(vector, starts[len(many)])
	err = m.inRuns(len(many), steps*max(1, len(v)/max(1, len(many))), func(from, to int) error {
		builder := labels.NewBuilder(labels.EmptyLabels())
		for i := from; i < to; i++ {
			for j, partner := range partners[i] {
				s := &v[starts[i]+j]
				s.Points, s.column = many[i].Points, many[i].column
				if j+1 < len(partners[i]) {
					*s = m.copied(*s)
				}
				s.Labels = m.labels(builder, many[i].Labels, partner.Labels)
				m.apply(&m.operation, s, partner.column)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return v.merged()
}

// checkOneSide refuses a match that is certainly many to many.
// Series of other machines count too, so a replica that has none of the many cannot tell.
func (m matching) checkOneSide(groups []vector, many vector, steps int) error {
	for _, group := range groups {
		if a, b := group.twoBeside(many, steps); a != nil {
			return unanswerable("many-to-many matching is not allowed: %.200s and %.200s match the same series; "+
				"match on more labels, or aggregate one side", a.Labels.String(), b.Labels.String())
		}
		if m.team == nil {
			continue
		}
		twice, _ := group.twoBeside(group, steps)
		if twice != nil {
			return query.NotInParts("two series may match the same one")
		}
	}
	return nil
}

// checkManySide refuses two series that certainly have a partner, where the match allows one of them. A filter that drops
// either would hide that from the result, as would their different names.
func (m matching) checkManySide(many, one vector, steps int) error {
	if !m.keepsName {
		return nil
	}
	by := joiningBy(m.VectorMatching)
	groups, _ := by.split(many)
	if len(groups) == len(many) {
		return nil
	}
	partners, index := by.split(one)
	for _, group := range groups {
		k, found := index[string(by.keyOf(nil, group[0]))]
		rivals := []vector{group}
		if m.Card != parser.CardOneToOne {
			rivals, _ = grouping{slices.Sorted(slices.Values(m.Include)), true}.split(group)
		}
		for i := 0; found && i < len(rivals); i++ {
			if a, b := rivals[i].twoBeside(partners[k], steps); a != nil {
				return unanswerable("%.200s and %.200s match the same series: keep a label that tells them apart, "+
					"or match with group_left or group_right", a.Labels.String(), b.Labels.String())
			}
		}
	}
	return nil
}

// twoBeside returns two series that certainly have a point at a step at which one of some others has, or nil.
func (v vector) twoBeside(others vector, steps int) (a, b *Series) {
	for step := 0; len(v) > 1 && step < steps; step++ {
		first := v.firstCertain(step)
		if second := v[first+1:].firstCertain(step); second >= 0 && others.firstCertain(step) >= 0 {
			return &v[first], &v[first+1+second]
		}
	}
	return nil, nil
}

func (m matching) labels(b *labels.Builder, many, one labels.Labels) labels.Labels {
	if b.Reset(many); !m.keepsName {
		b.Del(namingLabels...)
	}
	if m.Card == parser.CardOneToOne && m.On {
		b.Keep(m.MatchingLabels...)
	} else if m.Card == parser.CardOneToOne {
		b.Del(m.MatchingLabels...)
	}
	for _, name := range m.Include {
		b.Set(name, one.Get(name))
	}
	return b.Labels()
}

// setOperator is "and", "unless" or "or", which is the left side and the right unless the left.
func (c *compiler) setOperator(e *parser.BinaryExpr, s scope) node {
	by := joiningBy(e.VectorMatching)
	return both(c.columns(e.LHS, s), c.columns(e.RHS, s), func(left, right vector, steps int) (vector, error) {
		switch e.Op {
		case parser.LAND:
			return left, c.depend(left, right, by, steps, bounds.Point.Needing)
		case parser.LUNLESS:
			return left, c.depend(left, right, by, steps, bounds.Point.Unless)
		}
		c.markPassing(left, e.LHS)
		c.markPassing(right, e.RHS)
		return c.union(left, right, by, steps)
	})
}

// depend applies op to each point of v, and to one that is there if any matching series of another vector is.
func (e *evaluation) depend(v, on vector, by grouping, steps int, op bounds.Operator) error {
	groups, index := by.split(on)
	there, err := e.anyOf(groups, steps)
	if err != nil {
		return err
	}
	met := make([][]int, len(v))
	if v.hasUnseen() || on.hasUnseen() {
		if met, err = e.meeting(v, by.heads(groups), by.set()); err != nil {
			return err
		}
	}
	each, err := visitsOf(met, steps)
	if err != nil {
		return err
	}
	return e.each(len(v), each, func(i int) {
		own, found := index[string(by.keyOf(nil, v[i]))]
		found = found && (!v[i].isUnseen() || v[i].open().And(by.set()).IsEmpty())
		var partner *Series
		if found {
			partner = &there[own]
		}
		others := make([]*Series, 0, len(met[i]))
		for _, j := range met[i] {
			if !found || j != own {
				others = append(others, &there[j])
			}
		}
		v[i].depend(partner, others, op)
	})
}

// depend is [evaluation.depend] for one series, given the partner that certainly matches it, or nil, and the others that may.
func (s *Series) depend(partner *Series, others []*Series, op bounds.Operator) {
	keepsUsual := op(bounds.Exactly(0), bounds.Exactly(0)).Presence == bounds.Certain
	var values []float64
	if partner != nil && partner.column != nil {
		values = partner.column.Values()
	}
	for step := range s.steps() {
		if s.isAbsent(step) {
			continue
		}
		var mayMatch bounds.Point
		for _, other := range others {
			if !other.isAbsent(step) {
				mayMatch.Presence, mayMatch.Missing = bounds.Possible, mayMatch.Missing+other.at(step).Missing
			}
		}
		isUsual := values != nil && values[step] == values[step]
		isThere := isUsual || partner != nil && !partner.isAbsent(step)
		switch isClear := mayMatch.Presence == bounds.Absent && isUsual == isThere; {
		case isClear && isUsual == keepsUsual:
		case isClear:
			s.drop(step)
		case isThere:
			match := partner.at(step)
			match.Presence, match.Missing = max(match.Presence, mayMatch.Presence), match.Missing+mayMatch.Missing
			s.put(step, op(s.at(step), match))
		default:
			s.put(step, op(s.at(step), mayMatch))
		}
	}
}

// anyOf returns, for each group, a series whose points are there if any of the group's is. Their values mean nothing.
func (e *evaluation) anyOf(groups []vector, steps int) (vector, error) {
	several := slices.DeleteFunc(slices.Clone(groups), func(group vector) bool { return len(group) == 1 })
	reduced, err := e.reduce(several, steps, func(_ int, points []bounds.Point, crowds []bounds.Crowd) bounds.Point {
		return bounds.Aggregation(bounds.Any).Among("", points, crowds)
	})
	there := make(vector, len(groups))
	for i := 0; i < len(groups) && err == nil; i++ {
		there[i] = groups[i][0]
		if len(groups[i]) > 1 {
			there[i], reduced = reduced[0], reduced[1:]
		}
	}
	return there, err
}

// union is "or". A series that certainly is on the right certainly is in the result, from one side or the other,
// unless another series on the left matches it. So `x > 5 or vector(0)` is never only possible.
func (e *evaluation) union(left, right vector, by grouping, steps int) (vector, error) {
	twins, spares, err := e.spares(left, right, by, steps)
	if err := cmp.Or(err, e.depend(right, left, by, steps, bounds.Point.Unless)); err != nil {
		return nil, err
	}
	if err := e.each(len(twins), steps, func(i int) {
		for step, p := range spares[i].Points {
			if p.Presence != bounds.Absent {
				twins[i].put(step, bounds.Either(twins[i].at(step), p))
			}
		}
	}); err != nil {
		return nil, err
	}
	return append(left, right...).merged()
}

// spares takes those points from the right side that nothing on the left matches but a possible one with the same labels.
// It returns them beside those twins.
func (e *evaluation) spares(left, right vector, by grouping, steps int) (twins, spares vector, _ error) {
	doubted, places := everyLabel.split(slices.DeleteFunc(slices.Clone(left), func(s Series) bool {
		return s.isUnseen() || !s.hasPossible()
	}))
	var paired vector
	for i := 0; i < len(right) && len(doubted) > 0; i++ {
		if k, found := places[string(everyLabel.keyOf(nil, right[i]))]; found {
			twins, paired = append(twins, doubted[k][0]), append(paired, right[i])
		}
	}
	if len(twins) == 0 {
		return nil, nil, nil
	}
	groups, index := by.split(left)
	counts, err := e.reduce(groups, steps, func(_ int, points []bounds.Point, crowds []bounds.Crowd) bounds.Point {
		return bounds.Exactly(float64(len(points) + len(crowds)))
	})
	if err != nil {
		return nil, nil, err
	}
	rivals, err := e.meeting(paired, by.heads(groups), by.set())
	each, refusal := visitsOf(rivals, steps)
	if err := cmp.Or(err, refusal); err != nil {
		return nil, nil, err
	}
	spares, err = e.newVector(len(twins), steps)
	if err != nil {
		return nil, nil, err
	}
	return twins, spares, e.each(len(twins), each, func(i int) {
		own := counts[index[string(by.key(nil, twins[i].Labels))]]
		for step, p := range twins[i].eachOdd {
			hasAny := func(group int) bool { return counts[group].Points[step].Lower > 0 }
			if p.Presence == bounds.Possible && own.Points[step].Lower == 1 && !slices.ContainsFunc(rivals[i], hasAny) {
				spares[i].Points[step] = paired[i].at(step)
				paired[i].drop(step)
			}
		}
	})
}
