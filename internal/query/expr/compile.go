package expr

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// node evaluates a part of an expression. A scalar is one series without labels, which is never absent.
type node func(at Instants) (vector, error)

// holeRule says what a program makes of missing readings.
type holeRule int

const (
	boundHoles holeRule = iota
	guessHoles
	ignoreHoles
)

// program is a compiled expression.
type program struct {
	holes  holeRule
	root   node
	leaves []*leaf
	// parts are those outside subqueries that the replicas answer.
	parts []*part
	// ordered tells that the expression sorts its series, which counts at a single instant.
	ordered bool
	// direct tells that the whole expression is one native question.
	direct bool
	// isLeaf tells that it is one question of any kind.
	isLeaf bool
	// atEdge tells that some part is pinned to start() or end().
	atEdge bool
	// recounts tells that some counts of missing readings come from questions that no leaf stands for.
	recounts bool
	// judges tells that a filter or a top-k goes by a variant that a selector names.
	judges bool
	// isCertain tells that they all ask for what certainly holds.
	isCertain bool
	// assumed is what the inventory had a say in. Two programs of one expression that agree in it are the same.
	assumed []string
	// settled is what [evaluation.settledBy] gave for the instants settledAt, once it has run.
	settled   trail
	settledAt Instants
}

// scope is where in an expression a part stands.
type scope struct {
	// when returns the part's instants for the whole expression's, and how many points of one of its series
	// the operators above will then visit.
	when func(Instants) (_ Instants, visits float64)
	// shift is that of the subqueries around the part, together.
	shift shift
	// inner tells that the part's series are reduced to others, so that a filter must keep all that may pass.
	inner bool
	// tied tells that an operator above needs what the part has lost to rounding, even if holes are ignored.
	tied bool
	// regrouped tells that an aggregation comes before any series gets the points that unseen ones may hide.
	regrouped bool
	// sampled tells that the part is inside a subquery.
	sampled bool
}

var wholeScope = scope{when: func(at Instants) (Instants, float64) { return at, 0 }}

// below returns the scope of an operator's operand.
func (s scope) below() scope {
	above := s.when
	s.when = func(whole Instants) (Instants, float64) {
		at, visits := above(whole)
		return at, visits + float64(at.Count+labelPoints)
	}
	return s
}

func (s scope) reduced() scope {
	s.inner = true
	return s
}

// regrouping is reduced for the operand of an aggregation.
func (s scope) regrouping() scope {
	s.inner, s.regrouped = true, true
	return s
}

// compiler makes a program. It keeps the first error, after which its nodes must not be run.
type compiler struct {
	*evaluation
	program
	// uses counts the leaves that ask each native question.
	uses         map[string]int
	allSelectors [][]*labels.Matcher
	// selectors has what is known of each, by its first matcher. Every operator above a selector may ask, and a
	// regular expression is costly to compile or to select by.
	selectors map[*labels.Matcher]*compiledSelector
	// prunings has the parts of whose series only some labels are needed.
	prunings map[parser.Expr]pruning
	// counted has the parts whose counts of missing readings are seen.
	counted map[parser.Expr]bool
	// marks has what [compiler.marksOf] has found, and inPart tells that the part in hand is for the replicas.
	marks  map[parser.Expr]marks
	inPart bool
	// keptBack has what the replicas would evaluate, had an attempt not failed. Its leaves still ask what theirs would.
	keptBack map[parser.Node]bool
	// defaults is nil until a subquery needs its resolution.
	defaults *defaults
	err      error
}

type compiledSelector struct {
	Selector
	// lives is nil until [compiler.livesOf] needs it.
	lives map[int64][]model.Span
	// stands is 0 until [compiler.timestamp] needs [compiler.longestStand].
	stands int64
}

func (e *evaluation) newCompiler() *compiler {
	return &compiler{
		evaluation: e, allSelectors: parser.ExtractSelectors(e.Expr), uses: map[string]int{}, counted: map[parser.Expr]bool{},
		selectors: map[*labels.Matcher]*compiledSelector{}, prunings: map[parser.Expr]pruning{},
		marks: map[parser.Expr]marks{}, keptBack: map[parser.Node]bool{},
	}
}

func (c *compiler) selector(matchers []*labels.Matcher) *compiledSelector {
	if c.selectors[matchers[0]] == nil {
		s := NewSelector(matchers)
		c.findTargets(&s)
		c.selectors[matchers[0]] = &compiledSelector{Selector: s}
		if len(s.variants) > 0 && len(s.chosenVariants()) == 0 {
			c.fail(wire.Invalidf(`the matchers on %s choose nothing: write %[1]s="lower", "upper", "missing", `+
				`"certain", "possible" or "". Only = chooses "certain" or "possible"`, VariantLabel))
		}
	}
	return c.selectors[matchers[0]]
}

func (e *evaluation) compile(holes holeRule) (*program, error) {
	c := e.newCompiler()
	c.holes = holes
	if len(c.allSelectors) > maxSelectors {
		return nil, wire.TooLargef("the expression has %d selectors, limit %d: "+
			"join them with regular expressions, or split it", len(c.allSelectors), maxSelectors)
	}
	c.checkSummed()
	c.checkOneName()
	c.counted[e.Expr] = e.ShowsMissing || slices.Contains(c.variantsOf(e.Expr), Missing)
	c.root = c.columns(e.Expr, wholeScope)
	if c.moodOf(e.Expr, wholeScope) == certainly {
		c.root, c.isCertain = c.root.then(c.spreadAll).then(c.certainOnly), true
	}
	all := c.pushDown(Unwrap(e.Expr))
	c.isLeaf = c.isOneLeaf(Unwrap(e.Expr), wholeScope)
	c.direct = all != nil && all.isNative() && len(c.assumed) == 0
	return &c.program, c.err
}

// runAt is run, where one instant may have been moved back. That is then start() and end() too.
func (e *evaluation) runAt(p *program, at Instants) (_ vector, err error) {
	if asked := e.Request; p.atEdge && at.First < asked.At.First {
		e.At, e.End = at, 0
		p, err = e.compile(p.holes)
		if e.Request = asked; err != nil {
			return nil, err
		}
	}
	return e.run(p, at)
}

// fail keeps an error, unless it is nil or comes after another.
func (c *compiler) fail(err error) node {
	if c.err == nil {
		c.err = err
	}
	return nil
}

// Unwrap returns an expression without the parentheses around it.
func Unwrap(e parser.Expr) parser.Expr {
	for {
		paren, ok := e.(*parser.ParenExpr)
		if !ok {
			return e
		}
		e = paren.Expr
	}
}

// node compiles a part, whose series have their points spread out.
func (c *compiler) node(e parser.Expr, s scope) node { return c.columns(e, s).then(c.spreadAll) }

// columns compiles a part whose series may have their points in columns. Once that has run, only its result stays on the account of memory.
func (c *compiler) columns(e parser.Expr, s scope) node { return c.columnsEnding(e, s, ending{}) }

// columnsEnding is columns for a part that the replicas may end in some way, if they evaluate it.
func (c *compiler) columnsEnding(e parser.Expr, s scope, end ending) node {
	var run node
	remote := c.partOf(e, s, end)
	if remote != nil {
		run = c.seriesOfPart(remote)
	} else {
		run = c.plainNode(e, s)
	}
	dropsLosses := c.holes == ignoreHoles && !s.tied && remote == nil
	if c.counted[e] && c.err == nil {
		run = c.recounted(e, run.then(c.spreadAll))
	}
	return func(at Instants) (vector, error) {
		before := c.held - c.sharedBytes()
		v, err := run(at)
		if err != nil {
			return nil, err
		}
		if e.Type() == parser.ValueTypeVector {
			v = v.withoutAbsent()
		}
		if dropsLosses {
			if err := c.dropLosses(v, at.Count); err != nil {
				return nil, err
			}
		}
		if !s.regrouped {
			err = c.ruleOut(v)
		}
		if err == nil && c.team != nil {
			err = c.team.Spend(time.Duration(len(v)*(at.Count+labelPoints)) * pointCost / 2)
		}
		return v, cmp.Or(err, c.hold(before+c.sharedBytes()+v.bytes()))
	}
}

// plainNode compiles the outermost operator of a part for this node.
func (c *compiler) plainNode(e parser.Expr, s scope) node {
	s.tied = seesTies(Unwrap(e), s.tied)
	return c.operator(Unwrap(e), s.below())
}

func (c *compiler) operator(e parser.Expr, s scope) node {
	p := c.pushDown(e)
	seams := c.hiddenSeams(p, s)
	if p != nil && len(seams) == 0 {
		if p.across == "" {
			p.pruning = c.prunings[e]
		}
		p.decodes = c.inPart || p.function() != "" && (c.keptBack[e] || c.keptBack[windowedSelector(e)])
		return c.scanned(p, s)
	}
	switch e := e.(type) {
	case *parser.NumberLiteral:
		return c.constant(e.Val)
	case *parser.UnaryExpr:
		if e.Op != parser.SUB {
			return c.columns(e.Expr, s)
		}
		return c.pointwise(c.columns(e.Expr, s), nil, pointFunction{func(p, _, _ bounds.Point) bounds.Point { return bounds.Neg(p) }, bounds.QuickNeg})
	case *parser.BinaryExpr:
		return c.binary(e, s)
	case *parser.AggregateExpr:
		if len(seams) > 0 && p.hasSeries() && bounds.IsTallied(p.across) {
			seams = nil // a tally tells series apart, and a hole could hide any number of groups by a further label
		}
		return c.aggregation(keepingApart(e, seams), s)
	case *parser.Call:
		return c.call(e, s)
	case *parser.SubqueryExpr:
		return c.fail(wire.Invalidf("a subquery has no value at a step: put it in a function, as in max_over_time(sum(load)[1d:])"))
	case *parser.MatrixSelector:
		return c.fail(wire.Invalidf(
			"a range vector has no value at a step: wrap it in a function such as avg_over_time"))
	}
	return c.fail(unsupported("a "+parser.DocumentedType(e.Type())+" expression", "write one that gives numbers"))
}

// scalar is the node of a number that depends on the instant alone. set gives a column its points.
func (c *compiler) scalar(set func(*bounds.Column, Instants)) node {
	return func(at Instants) (vector, error) {
		err := c.reserve(0, 1, at.Count)
		if err != nil {
			return nil, err
		}
		column := c.newColumn(at.Count)
		set(column, at)
		return vector{{column: column}}, nil
	}
}

func (c *compiler) constant(v float64) node {
	return c.scalar(func(column *bounds.Column, _ Instants) { column.Fill(v) })
}

func setTimes(column *bounds.Column, at Instants) {
	for i := range at.Count {
		column.PutExactly(i, float64(at.At(i))/1000)
	}
}

// scalars compiles the parameters of an operator.
func (c *compiler) scalars(parameters []parser.Expr, s scope) (nodes []node) {
	for _, e := range parameters {
		nodes = append(nodes, c.columns(e, s.reduced()))
	}
	return nodes
}

// pointFunction makes a point of another, and of up to two scalars at its instant. One that is left out is 1.
type pointFunction struct {
	single func(p, a, b bounds.Point) bounds.Point
	// quick may be nil.
	quick bounds.Quick
}

// filtering is the node of an operator that works on each point by itself, and keeps the metric's name.
func (c *compiler) filtering(operand node, scalars []node, f pointFunction) node {
	return func(at Instants) (vector, error) {
		var numbers []*bounds.Column
		for _, scalar := range scalars {
			v, err := scalar(at)
			if err != nil {
				return nil, err
			}
			numbers = append(numbers, c.columnOf(&v[0]))
		}
		v, err := operand(at)
		if err != nil {
			return nil, err
		}
		return v, c.update(v, at.Count, f.quick, numbers, func(p bounds.Point, step int) bounds.Point {
			given := [2]bounds.Point{bounds.Exactly(1), bounds.Exactly(1)}
			for i := range numbers {
				numbers[i].Get(step, &given[i])
			}
			return f.single(p, given[0], given[1])
		})
	}
}

// pointwise is filtering for an operator that drops the name.
func (c *compiler) pointwise(operand node, scalars []node, f pointFunction) node {
	return c.filtering(operand, scalars, f).then(vector.withoutNames)
}

// then returns a node that does something more to n's result.
func (n node) then(f func(vector) (vector, error)) node {
	return func(at Instants) (vector, error) {
		v, err := n(at)
		if err != nil {
			return nil, err
		}
		return f(v)
	}
}
