package expr

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// One machine's sources can lie under several names; see [catalog.Catalog.Owners]. An operator that brings series together by
// the name would then miss some of them. See journal/bugs/stand-ins-part-a-join.md.

// operand is a selector whose series reach an operator with their machines' names.
type operand struct {
	moved  shift
	window int64
	// families has the sources of the machines with several names, by the machine's own.
	families map[string][]catalog.Source
}

// junction is an operator that goes by names. An aggregation has its operands on both sides.
type junction struct {
	left, right []*operand
	// asked covers the instants at which the operator is evaluated.
	asked model.Span
}

// checkOneName refuses an expression with an operator that would miss a source of a machine under its other name.
func (c *compiler) checkOneName() {
	owners := c.Inventory.Current().Owners()
	if len(owners) == 0 {
		return
	}
	junctions, inOrder := map[parser.Node]*junction{}, []*junction{}
	parser.Inspect(c.Expr, func(node parser.Node, path []parser.Node) error {
		e, isSelector := node.(*parser.VectorSelector)
		if !isSelector || len(e.LabelMatchers) == 0 {
			return nil
		}
		var families map[string][]catalog.Source
		eachUseOfName(e, path, func(at int, isRight bool) {
			if families == nil {
				families = c.familiesOf(e, c.spanOf(e, path), owners)
			}
			own := &operand{families: families}
			own.moved, own.window = c.reachOf(e, path[at:], 1)
			if !slices.ContainsFunc(path[at:], isWindow) { // what is held into another name's time is retracted
				own.window = 1
			}
			j := junctions[path[at]]
			if j == nil {
				j = &junction{asked: c.instantsBelow(path[:at])}
				junctions[path[at]], inOrder = j, append(inOrder, j)
			}
			if _, aggregates := path[at].(*parser.AggregateExpr); isRight || aggregates {
				j.right = append(j.right, own)
			}
			if !isRight {
				j.left = append(j.left, own)
			}
		})
		return nil
	})
	for _, j := range inOrder {
		for _, left := range j.left {
			for _, right := range j.right {
				c.fail(checkTogether(left, right, j.asked))
			}
		}
	}
}

// instantsBelow covers the instants at which the part at the end of a path is evaluated.
func (c *compiler) instantsBelow(path []parser.Node) model.Span {
	instants := model.Span{From: c.At.First, To: c.At.last() + 1}
	for _, node := range path {
		if e, isSubquery := node.(*parser.SubqueryExpr); isSubquery {
			instants = c.subqueryShift(e).read(instants, e.Range.Milliseconds())
		}
	}
	return instants
}

// read covers the windows of some length that the instants of a span have.
func (s shift) read(instants model.Span, window int64) model.Span {
	return model.Span{From: s.of(Instant(instants.From)).First - window + 1, To: s.of(Instant(instants.To-1)).First + 1}
}

// eachUseOfName visits the operators above a selector that join or group its series by their machine's name, by their places in
// path. The outermost comes first there. The groups of the whole expression are left out, since the answer shows their names.
func eachUseOfName(selector parser.Node, path []parser.Node, visit func(at int, isRight bool)) {
	naming, operand := []string{catalog.MachineLabel}, selector // the labels that have the name
	keep := func(g grouping) []string {
		return slices.DeleteFunc(slices.Clone(naming), func(label string) bool { return slices.Contains(g.names, label) == g.without })
	}
	for i, node := range slices.Backward(path) {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			kept := keep(newGrouping(e.Grouping, e.Without))
			if len(kept) > 0 && slices.ContainsFunc(path[:i], isOperator) {
				visit(i, false)
			}
			if e.Op != parser.TOPK && e.Op != parser.BOTTOMK {
				naming = kept
			}
		case *parser.BinaryExpr:
			if isScalar(e.LHS) || isScalar(e.RHS) {
				break
			}
			matched := keep(joiningBy(e.VectorMatching))
			if len(matched) > 0 {
				visit(i, operand == e.RHS)
			}
			if !givesLabels(e, operand) {
				naming = append(matched, keep(grouping{names: e.VectorMatching.Include})...)
			} else if e.VectorMatching.Card == parser.CardOneToOne {
				naming = matched
			}
		case *parser.Call:
			copies := len(keep(grouping{names: labelsRead(e)})) > 0
			naming = keep(grouping{names: []string{labelSet(e)}, without: true})
			if copies {
				naming = append(naming, labelSet(e))
			}
		}
		if hasType(node, parser.ValueTypeScalar) {
			return
		}
		operand = node
	}
}

func isOperator(node parser.Node) bool {
	_, isParen := node.(*parser.ParenExpr)
	return !isParen
}

// familiesOf returns the families of a selector's operands, given the time that it reads.
func (c *compiler) familiesOf(e *parser.VectorSelector, span model.Span, owners map[string]string) map[string][]catalog.Source {
	families := map[string][]catalog.Source{}
	c.fail(c.eachSource(c.selector(e.LabelMatchers).Selector, func(source *catalog.Source) {
		owner, hasNames := owners[source.Machine.Name]
		if hasNames && !lifeOf(source).Intersect(span).Empty() {
			families[owner] = append(families[owner], *source)
		}
	}))
	return families
}

func isWindow(node parser.Node) bool { return hasType(node, parser.ValueTypeMatrix) }

func hasType(node parser.Node, kind parser.ValueType) bool {
	e, isExpr := node.(parser.Expr)
	return isExpr && e.Type() == kind
}

func lifeOf(source *catalog.Source) model.Span {
	return model.Span{From: source.Start, To: min(source.End, model.MaxTime)}
}

// checkTogether refuses two operands of which one would miss a source of the other, at the instants of some span.
func checkTogether(left, right *operand, asked model.Span) error {
	for _, owner := range slices.Sorted(maps.Keys(left.families)) {
		for _, a := range left.families[owner] {
			for _, b := range right.families[owner] {
				both := left.instantsOf(&a).Intersect(right.instantsOf(&b)).Intersect(asked)
				if a.Machine.Name == b.Machine.Name || both.Empty() {
					continue
				}
				missedOfA, hasMovedA := left.missedUnder(b.Machine.Name, owner, &a, both)
				missedOfB, hasMovedB := right.missedUnder(a.Machine.Name, owner, &b, both)
				missed := slices.Concat(missedOfA, missedOfB)
				if len(missed) > 0 && !hasMovedA && !hasMovedB {
					return errParted(owner, a.Machine.Name, b.Machine.Name, missed[0].From)
				}
			}
		}
	}
	return nil
}

func errParted(machine, name, other string, t int64) error {
	return unanswerable("machine %q has readings under the names %q and %q around %s, so a join or grouping by machine would part them: "+
		"ask about another time, or leave it out with machine!~%q",
		machine, name, other, time.UnixMilli(t).UTC().Format(time.RFC3339), regexp.QuoteMeta(machine)+"(@.*)?")
}

// instantsOf covers the instants at which the operand reads a source.
func (o *operand) instantsOf(source *catalog.Source) model.Span {
	life := lifeOf(source)
	if o.moved.pinned {
		return model.Always
	}
	return model.Span{From: life.From + o.moved.offset, To: life.To + o.moved.offset + o.window - 1}
}

// missedUnder returns the time that the operand reads of a source at some instants, and in which another name of its machine has
// no such source. Where both names have one, one has the readings and the other a hole. hasMoved says that they are all under the other.
func (o *operand) missedUnder(name, owner string, source *catalog.Source, instants model.Span) (missed []model.Span, hasMoved bool) {
	read := o.moved.read(instants, o.window).Intersect(lifeOf(source))
	if read.Empty() {
		return nil, true
	}
	var twins []model.Span
	for _, other := range o.families[owner] {
		if other.Machine.Name == name && other.Metric == source.Metric {
			twins = append(twins, lifeOf(&other))
		}
	}
	missed = model.Subtract([]model.Span{read}, model.Union(twins, math.MaxInt))
	return missed, len(missed) == 0 && source.IsVacated(read)
}
