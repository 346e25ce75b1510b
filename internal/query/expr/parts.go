package expr

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has the asked node's side of the parts that replicas evaluate, and remote.go the replicas' side.
// See journal/expressions-on-replicas.md.

// part is a part of an expression that the replicas answer: one leaf, or operators that stay within a machine.
type part struct {
	// leaves have scopes that begin at the part.
	leaves []*leaf
	// order is nil for one leaf. Then twins has the plans of the other leaves that ask the same.
	order *order
	twins []*plan
	marks marks
}

// order says what the replicas are to evaluate.
type order struct {
	// Text is the part, as it was interpreted. HasSeries has [Selector.hasSeries] for each of its selectors,
	// and Stands that field of each [compiledSelector].
	Text      string
	HasSeries []bool
	Stands    []int64
	Ending    ending `json:",omitzero"`
	// At are the part's instants, and Whole and End those of the request.
	At, Whole Instants
	End       int64
	// IsResult tells that the part is the whole expression, so that too many series are refused for good.
	IsResult bool
	// These are as in the part's scope and pruning, and in the request.
	Tied, Regrouped, Pruned, Repeats, Observed, Ties, MustMatch bool     `json:",omitzero"`
	Needed, OpenLabels                                          []string `json:",omitzero"`
	Lookback                                                    int64    `json:",omitzero"`
}

// ending is what the replicas do with the series of a part. The zero ending sends them.
type ending struct {
	// Aggregator, unless it is empty, reduces them to halves.
	Aggregator bounds.Aggregator
	// Top, unless it is 0, drops the points that cannot be among so many greatest, or with Least the least.
	Top   int
	Least bool
	// By has the labels of the groups, for both.
	By points.Names
}

func (e ending) reduces() bool { return e.Aggregator != "" || e.Top > 0 }

// remarks are what the replicas have found beside the series of a part. They are as in an evaluation.
type remarks struct {
	Warnings        []string
	Found, Labelled map[string]bool
	Lacking         []byte
}

// sendsParts tells whether the replicas may be given operators, and several leaves at once.
func (c *compiler) sendsParts() bool {
	return !c.inPart && c.holes != guessHoles && c.Inventory.Current().Features >= placement.DatedFeatures
}

// partOf compiles an expression for the replicas. It returns nil if they cannot evaluate it, or if it is only a leaf.
// A leaf that adds up within each machine is a part too, since points travel far more cheaply than tallies.
func (c *compiler) partOf(e parser.Expr, s scope, end ending) *part {
	e = Unwrap(e)
	if !c.sendsParts() || !c.marksOf(e, s).tellMachinesApart() || !end.reduces() && c.isOneLeaf(e, s) && !isAggregation(e) {
		return nil
	}
	if c.notInParts || c.overflowed || c.manyNames {
		parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
			c.keptBack[node] = true
			return nil
		})
		return nil
	}
	how := c.prunings[e]
	p := &part{marks: c.marksOf(e, s), order: &order{
		Text: e.String(), Ending: end, Whole: c.At, End: c.End, IsResult: e == Unwrap(c.Expr),
		Tied: s.tied, Regrouped: s.regrouped, Pruned: how.pruned, Repeats: how.repeats, Needed: how.needed,
		Observed: c.holes == ignoreHoles, Ties: c.Ties, MustMatch: c.MustMatch, OpenLabels: c.OpenLabels, Lookback: c.Lookback,
	}}
	first, own := len(c.leaves), s
	own.when, c.inPart = wholeScope.when, true
	c.plainNode(e, own) // for its leaves and its refusals
	c.inPart = false
	for _, matchers := range parser.ExtractSelectors(e) {
		own := c.selector(matchers)
		p.order.HasSeries, p.order.Stands = append(p.order.HasSeries, own.hasSeries()), append(p.order.Stands, own.stands)
	}
	for _, l := range c.leaves[first:] {
		if l.plan != nil {
			p.leaves = append(p.leaves, new(*l))
		}
		inner := l.scope.when
		l.part, l.scope.when = p, func(whole Instants) (Instants, float64) {
			at, above := s.when(whole)
			at, visits := inner(at)
			return at, above + visits
		}
	}
	if !s.sampled {
		c.parts = append(c.parts, p)
	}
	return p
}

func isAggregation(e parser.Expr) bool {
	_, is := e.(*parser.AggregateExpr)
	return is
}

// isOneLeaf tells whether an expression becomes one question by itself.
func (c *compiler) isOneLeaf(e parser.Expr, s scope) bool {
	aggregation, is := e.(*parser.AggregateExpr)
	return c.pushDown(e) != nil || windowedSelector(e) != nil || is && c.isTallied(aggregation, s)
}

// addLeaf notes a leaf. The request for all parts takes it too, if the replicas answer it and its question needs no parameter.
func (c *compiler) addLeaf(l *leaf, travels bool) {
	c.leaves = append(c.leaves, l)
	if !travels || l.scope.sampled || c.notInParts || !c.sendsParts() {
		return
	}
	i := slices.IndexFunc(c.parts, func(p *part) bool {
		other := p.leaves[0]
		return p.order == nil && other.function == l.function && other.plan.shift == l.plan.shift && other.plan.name() == l.plan.name() &&
			other.plan.question() == l.plan.question()
	})
	if i >= 0 {
		c.parts[i].twins = append(c.parts[i].twins, l.plan)
		return
	}
	c.parts = append(c.parts, &part{leaves: []*leaf{{plan: l.plan, scope: wholeScope, function: l.function}}})
}

// request returns what the replicas are asked for a part at some instants.
func (e *evaluation) request(p *part, at Instants) (r query.Part, err error) {
	for _, l := range p.leaves {
		own, _ := l.scope.when(at)
		ends := l.plan.of(own).distinct()
		if ends.Count == 0 { // a subquery's windows may hold no instant
			ends = Instant(-1)
		}
		q := l.plan.pointsQuestion(l.function, ends)
		q.ReportsHoles = e.reportsHoles()
		r.Selectors = append(r.Selectors, q)
	}
	if p.order != nil {
		p.order.At, r.Apart = at, p.marks.apart()
		r.Program, err = json.Marshal(p.order)
	}
	return r, err
}

// askAll asks for some parts in one request, and keeps the answers until release is called.
func (e *evaluation) askAll(parts []*part, at Instants) (release func(), err error) {
	requests := make([]query.Part, len(parts))
	for i, p := range parts {
		requests[i], err = e.request(p, at)
		if err != nil {
			return nil, err
		}
	}
	answers, releaseAnswers, err := e.askWithRider(requests)
	if err != nil {
		return nil, err
	}
	var plans []*plan
	for i, p := range parts {
		for _, plan := range append(p.twins, p.leaves[0].plan) {
			e.answers[plan], plans = &answers[i], append(plans, plan)
		}
	}
	return func() {
		releaseAnswers()
		for _, plan := range plans {
			delete(e.answers, plan)
		}
	}, nil
}

// askWithRider asks for some parts, and for the voucher of the rider if there is one. A refusal may be the voucher's alone, so the
// parts are then asked for by themselves.
func (e *evaluation) askWithRider(parts []query.Part) (_ []query.PartAnswer, release func(), _ error) {
	if e.rider != nil {
		e.rider.voucher = nil
		answers, release, err := e.Archive.Parts(e.ctx, e.Asker, slices.Concat(parts, e.rider.parts))
		if err == nil {
			e.rider.voucher, _ = query.VoucherOf(e.rider.parts, answers[len(parts):])
		}
		if err == nil || isTemporary(err) {
			return answers, release, err
		}
	}
	return e.Archive.Parts(e.ctx, e.Asker, parts)
}

func isTemporary(err error) bool {
	refusal, isRefusal := errors.AsType[*wire.Error](err)
	return isRefusal && refusal.Temporary()
}

// evaluateStretch runs a program at some instants. All its parts outside subqueries share one request.
func (e *evaluation) evaluateStretch(p *program, at Instants) (vector, error) {
	defer clear(e.shared)
	if len(p.parts) > 1 || e.rider != nil {
		release, err := e.askAll(p.parts, at)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return p.root(at)
}

// rowsOf calls use with the rows of a leaf's question. They are valid until it returns.
func (e *evaluation) rowsOf(p *plan, q *points.Question, use func([]points.Row) error) error {
	answer := e.answers[p]
	if e.batch != nil {
		reply, err := e.batch(slices.Index(e.plans, p), q)
		if err != nil {
			return err
		}
		answer = &query.PartAnswer{Replies: [][]byte{reply}, NoMatch: []error{nil}}
	}
	if answer == nil {
		return e.Archive.Points(e.ctx, e.Asker, q, use)
	}
	rows, err := answer.Rows(q, e.holdMore)
	err = cmp.Or(answer.NoMatch[0], err)
	if err != nil {
		return err
	}
	return use(rows)
}

func (e *evaluation) holdMore(bytes int64) error { return e.hold(e.held + bytes) }

// rowsOfPart returns the rows of a part with operators, which are valid until release is called.
func (e *evaluation) rowsOfPart(p *part, at Instants) (rows []points.Row, release func(), err error) {
	first := p.leaves[0].plan
	release = func() {}
	if e.answers[first] == nil {
		release, err = e.askAll([]*part{p}, at)
		if err != nil {
			return nil, nil, err
		}
	}
	answer := e.answers[first]
	for i, l := range p.leaves {
		err = cmp.Or(err, e.excuseNoMatch(l.plan, answer.NoMatch[i]))
		if answer.NoMatch[i] == nil {
			e.noteFound(l.plan, nil)
		}
	}
	if err == nil {
		rows, err = answer.Rows(&points.Question{Tally: p.order.Ending.Aggregator != "", MaxRows: mostRows}, e.holdMore)
	}
	rows, notes := points.TakeNotes(rows)
	for _, text := range notes {
		err = cmp.Or(err, e.takeRemarks(text))
	}
	if err != nil {
		release()
	}
	return rows, release, err
}

// mostRows is no limit, since the account of memory and the replicas have theirs.
const mostRows = 1 << 40

func (e *evaluation) takeRemarks(text []byte) error {
	var r remarks
	err := json.Unmarshal(text, &r)
	for _, warning := range r.Warnings {
		note(&e.Warnings, warning)
	}
	addFlags(e.found, r.Found)
	addFlags(e.labelled, r.Labelled)
	e.lacking.Receive(r.Lacking)
	return err
}

func addFlags(to, from map[string]bool) {
	for name, flag := range from {
		to[name] = to[name] || flag
	}
}

// seriesOfPart is the node of a part whose series travel.
func (e *evaluation) seriesOfPart(p *part) node {
	return func(at Instants) (vector, error) {
		rows, release, err := e.rowsOfPart(p, at)
		if err != nil {
			return nil, err
		}
		defer release()
		end := p.order.Ending
		isSifted, areFew := end.Top > 0 && len(rows) > end.Top, len(rows)*at.Count <= mostSiftedAsSeries
		if isSifted && !areFew {
			rows, err = e.contenders(rows, p.order.Ending, at.Count)
		}
		err = cmp.Or(err, p.order.checkRows(int64(len(rows))))
		if err != nil {
			return nil, err
		}
		v, err := e.seriesOf(rows, at.Count, func(s *Series, row points.Row) error {
			e.setAbsent(s, at.Count)
			return s.receive(row.Data()[0])
		})
		if err != nil || !isSifted || !areFew {
			return v, err
		}
		err = e.inRuns(1, len(v)*at.Count/8, func(int, int) error {
			v = e.sift(newSieve(end, at.Count), v)
			return nil
		})
		return v, err
	}
}

// checkRows refuses too many series or groups. Unless they are the result, the asked node may still cut them by time.
func (o *order) checkRows(rows int64) error {
	switch points := float64(rows) * float64(o.At.Count); {
	case rows > MaxSeries:
		return wire.TooLargef("a part of the expression gives over %d series: aggregate, or match fewer", MaxSeries)
	case points <= maxPoints:
		return nil
	case o.IsResult:
		return errPoints(points)
	}
	return query.NotInParts("a part has too many points")
}

// halvesOfPart returns the groups of a part that ends in the first half of an aggregation.
func (e *evaluation) halvesOfPart(p *part, at Instants) (g halved, _ error) {
	rows, release, err := e.rowsOfPart(p, at)
	if err != nil {
		return g, err
	}
	err = p.order.checkRows(int64(len(rows)))
	if err == nil {
		g.heads, err = e.headsOf(rows, at.Count)
	}
	if err != nil {
		release()
		return g, err
	}
	const pointBytes = 8
	for _, row := range rows {
		bytes := 0
		for _, data := range row.Data() {
			bytes += len(data)
		}
		g.points = append(g.points, bytes/pointBytes/at.Count)
	}
	g.release, g.addTo = release, func(halves *bounds.Halves, group, first int) (err error) {
		for _, data := range rows[group].Data() {
			err = cmp.Or(err, halves.Receive(data, first))
		}
		return err
	}
	return g, nil
}

// withoutParts tells whether an attempt has ended because the replicas cannot evaluate its parts. It then has the next one give them less.
func (e *evaluation) withoutParts(err error) bool {
	switch {
	case errors.Is(err, query.ErrNotApart):
		e.instancesRepeat = true
	case wire.HasCode(err, query.CodeNotInParts) && !e.notInParts:
		e.notInParts = true
	default:
		return false
	}
	return true
}
