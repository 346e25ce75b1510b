package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// Each series of a target lacks the same scrapes, and operators add up what their operands lack. So a count would grow with each
// series that becomes known. Where such a count is seen, this file replaces it: each selector then counts each of its sources
// once, if the source's labels fit the point's. See journal/counting-scrapes-once.md.

// absences asks what the sources of one selector lack.
type absences struct {
	plan     plan
	function string
	// by are the labels that reach the result unchanged, so that a source with other values has no say in a point.
	by points.Names
}

// recounted returns the node of a part with counts that can only fall.
func (c *compiler) recounted(part parser.Expr, n node) node {
	if c.holes != boundHoles || !c.combinesSeries(part) {
		return n
	}
	c.recounts = true
	var all []absences
	parser.Inspect(part, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			all = append(all, c.absencesOf(selector, path))
		}
		return nil
	})
	return func(at Instants) (vector, error) {
		v, err := n(at)
		if err != nil || !slices.ContainsFunc(v, lacksReadings) {
			return v, err
		}
		held := c.held
		err = c.recount(v, all, at)
		if wire.HasCode(err, wire.CodeTooLarge) || wire.HasCode(err, wire.CodeExpired) { // the operators' counts are true bounds too
			err = nil
		}
		return v, cmp.Or(err, c.hold(held))
	}
}

func lacksReadings(s Series) bool {
	return slices.ContainsFunc(s.Points, func(p bounds.Point) bool { return p.Missing > 0 })
}

// combinesSeries tells whether a part makes a point of several of a target's. A native question counts each target once by itself.
func (c *compiler) combinesSeries(part parser.Expr) (does bool) {
	parser.Inspect(part, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); !ok || len(c.selector(selector.LabelMatchers).targets) == 0 {
			return nil
		}
		for _, outer := range path {
			if p := c.pushDown(Unwrap(outer.(parser.Expr))); p != nil && p.isNative() {
				break
			}
			does = does || combines(outer)
		}
		return nil
	})
	return does
}

func combines(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.AggregateExpr, *parser.SubqueryExpr:
		return true
	case *parser.BinaryExpr:
		return !isScalar(e.LHS) && !isScalar(e.RHS)
	case *parser.Call:
		return slices.Contains([]string{"scalar", "absent", "absent_over_time", "histogram_quantile"}, e.Func.Name) || labelSet(e) != ""
	}
	return false
}

// absencesOf takes the operators between a part and its selector, the outermost first.
func (c *compiler) absencesOf(selector *parser.VectorSelector, path []parser.Node) absences {
	a := absences{plan{Selector: c.selector(selector.LabelMatchers).Selector}, "count_over_time", passedLabels(selector, path)}
	a.plan.shift, a.plan.window = c.reachOf(selector, path, 1)
	isRanged := len(path) > 0 && path[len(path)-1].(parser.Expr).Type() == parser.ValueTypeMatrix && !isSubquery(path[len(path)-1])
	switch {
	case isRanged || c.Lookback > 0:
	case slices.ContainsFunc(path, isSubquery): // an earlier reading may be held into its window
		var reach int64
		c.fail(c.eachSource(a.plan.Selector, func(source *catalog.Source) { reach = max(reach, source.Reach()) }))
		a.plan.window += reach
	default:
		a.function = points.Level
	}
	return a
}

func isSubquery(node parser.Node) bool {
	_, is := node.(*parser.SubqueryExpr)
	return is
}

// passedLabels returns the labels in which a selector's series must agree with a result's to have a say in it.
func passedLabels(selector parser.Node, path []parser.Node) points.Names {
	passed, operand := everyLabel.set().Without(namingLabels...), selector
	for _, node := range slices.Backward(path) {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			passed = passed.And(newGrouping(e.Grouping, e.Without).set())
		case *parser.BinaryExpr:
			m := e.VectorMatching
			if isScalar(e.LHS) || isScalar(e.RHS) {
				break
			}
			if m.Card == parser.CardOneToOne || e.Op == parser.LOR || !givesLabels(e, operand) {
				passed = passed.And(joiningBy(m).set())
			}
			passed = passed.Without(m.Include...)
		case *parser.Call:
			switch e.Func.Name {
			case "scalar", "absent", "absent_over_time":
				passed = points.Names{}
			case "histogram_quantile":
				passed = passed.Without("le")
			default:
				passed = passed.Without(labelSet(e))
			}
		}
		operand = node
	}
	return passed
}

// recount replaces the counts of the incomplete points.
func (e *evaluation) recount(v vector, all []absences, at Instants) error {
	v = slices.DeleteFunc(slices.Clone(v), func(s Series) bool { return !lacksReadings(s) })
	counts, err := e.newVector(len(v), at.Count)
	for _, a := range all {
		selection, refusal := e.selection(a.plan.Selector)
		err = cmp.Or(err, refusal)
		if err == nil && len(a.plan.targets) > 0 {
			err = e.addAbsences(counts, v, a, points.OnlyUnseen, at)
		}
		if err == nil && slices.ContainsFunc(selection, func(in catalog.Selected) bool { return in.Sources[0].Target == nil }) {
			err = e.addAbsences(counts, v, a, points.OnlyStreams, at)
		}
	}
	if err != nil {
		return err
	}
	return e.each(len(v), at.Count, func(i int) {
		for step := range v[i].Points {
			if p := &v[i].Points[step]; p.Missing > 0 { // a sample that is not finite leaves no scrape absent
				p.Missing = max(counts[i].Points[step].Missing, 1)
			}
		}
	})
}

// addAbsences adds, to the counts for each series of v, what some sources of a selector lack.
func (e *evaluation) addAbsences(counts, v vector, a absences, only points.Part, at Instants) error {
	q := a.plan.pointsQuestion(a.function, a.plan.of(at).distinct())
	if q.To <= 0 {
		return nil
	}
	q.By, q.Tally, q.Only = a.by, true, only
	return e.Archive.Points(e.ctx, e.Asker, q, func(rows []points.Row) error {
		groups, err := e.headsOf(rows, q.Buckets)
		if err != nil {
			return err
		}
		if err := e.readAbsences(groups, rows, q.Buckets); err != nil {
			return err
		}
		by := grouping{a.by.Listed, a.by.AllBut}
		_, index := by.split(groups)
		met, err := e.meeting(v, groups, a.by)
		each, refusal := visitsOf(met, at.Count)
		if err := cmp.Or(err, refusal); err != nil {
			return err
		}
		return e.each(len(v), each, func(i int) {
			if j, found := index[string(by.keyOf(nil, v[i]))]; found && !slices.Contains(met[i], j) {
				met[i] = append(met[i], j)
			}
			for _, j := range met[i] {
				for step := range counts[i].Points {
					counts[i].Points[step].Missing += groups[j].Points[min(step, q.Buckets-1)].Missing // under @, all windows are one
				}
			}
		})
	})
}

// readAbsences gives each group the counts of its own row, without those of the unseen series that may belong to it.
func (e *evaluation) readAbsences(groups vector, rows []points.Row, steps int) error {
	return e.inRuns(len(groups), steps*tallyPoints, func(from, to int) (err error) {
		for i := from; i < to && err == nil; i++ {
			tallies := bounds.NewTallies(steps)
			err = rows[i].AddTo(tallies)
			groups[i].finishTallies(tallies, "count", steps, func() {})
			tallies.Release()
		}
		return err
	})
}
