package expr

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
)

// Lacuna adds the labels site and machine to every series. An expression that was written for Prometheus knows of neither,
// so they would keep apart what it adds up or matches. This file rewrites such an expression, so that machine goes where
// instance goes. See journal/added-labels.md.

// fate is what a part of an expression has done with site or machine. Of the two sides of "or", the greater fate counts.
type fate int

const (
	// dropped: the part's series lack the label.
	dropped fate = iota
	// carried: they have it, though the part does not name it.
	carried
	// stale: they may have machine, but their instance has come from elsewhere.
	stale
	// named: the part names the label, so its author knows of it.
	named
)

// addedLabels is what a part of an expression has done with the labels that Lacuna adds.
type addedLabels struct {
	site, machine fate
	// hasInstance tells that its series may still have the label from which machine was made.
	hasInstance bool
}

// interpret sets the expression that is evaluated.
func (e *evaluation) interpret() error {
	r := rewriter{evaluation: e}
	e.Expr, _ = r.rewrite(e.written, false)
	if goesByLabels(e.Expr) {
		e.ctx = query.ByLabels(e.ctx)
	}
	if r.err != nil {
		return r.err
	}
	return e.useOwnLabels()
}

// rewriter copies an expression with other groupings and matchings. It keeps the first error.
type rewriter struct {
	*evaluation
	err error
}

// rewrite returns the copy of a part. needsMachine tells that an operator above groups or matches by machine.
func (r *rewriter) rewrite(part parser.Expr, needsMachine bool) (_ parser.Expr, added addedLabels) {
	switch e := part.(type) {
	case *parser.VectorSelector:
		return new(*e), addedLabels{carried, carried, true}
	case *parser.MatrixSelector:
		own := *e
		own.VectorSelector, added = r.rewrite(e.VectorSelector, needsMachine)
		return &own, added
	case *parser.ParenExpr:
		own := *e
		own.Expr, added = r.rewrite(e.Expr, needsMachine)
		return &own, added
	case *parser.UnaryExpr:
		own := *e
		own.Expr, added = r.rewrite(e.Expr, needsMachine)
		return &own, added
	case *parser.SubqueryExpr:
		own := *e
		own.Expr, added = r.rewrite(e.Expr, needsMachine)
		return &own, added
	case *parser.AggregateExpr:
		return r.aggregation(*e, needsMachine)
	case *parser.BinaryExpr:
		return r.binary(*e, needsMachine)
	case *parser.Call:
		return r.call(*e, needsMachine)
	}
	return part, addedLabels{}
}

func (r *rewriter) aggregation(e parser.AggregateExpr, needsMachine bool) (parser.Expr, addedLabels) {
	if e.Op == parser.COUNT_VALUES {
		e = asCount(e)
	}
	namesMachine, namesInstance := slices.Contains(e.Grouping, catalog.MachineLabel), r.namesInstance(e.Grouping, e.Expr)
	var inner addedLabels
	e.Expr, inner = r.rewrite(e.Expr, needsMachine || namesMachine && !e.Without)
	e.Param, _ = r.rewrite(e.Param, false)
	outer := keeping(e.Grouping, namesInstance)
	if e.Without {
		outer, e.Grouping = inner.without(e.Grouping, namesInstance), r.withExported(e.Grouping, e.Expr)
		if !needsMachine && (outer.machine == stale || outer.machine == carried && namesInstance) {
			e.Grouping, outer.machine = append(slices.Clip(e.Grouping), catalog.MachineLabel), dropped
		}
	}
	if e.Op == parser.TOPK || e.Op == parser.BOTTOMK {
		return &e, inner
	}
	return &e, outer
}

// keeping returns the fates in series that keep only some labels.
func keeping(labels []string, namesInstance bool) addedLabels {
	return addedLabels{hasInstance: namesInstance}.naming(labels)
}

// naming returns the fates once an operator has named some labels for its result.
func (a addedLabels) naming(labels []string) addedLabels {
	if slices.Contains(labels, catalog.SiteLabel) {
		a.site = named
	}
	if slices.Contains(labels, catalog.MachineLabel) {
		a.machine = named
	}
	return a
}

// without returns the fates once some labels are left out. Whoever leaves out machine knows of site too.
func (a addedLabels) without(labels []string, namesInstance bool) addedLabels {
	a.hasInstance = a.hasInstance && !namesInstance
	if slices.Contains(labels, catalog.MachineLabel) {
		a = addedLabels{site: named}
	}
	if slices.Contains(labels, catalog.SiteLabel) {
		a.site = dropped
	}
	return a
}

// withOtherInstance returns the fates once instance has been set.
func (a addedLabels) withOtherInstance() addedLabels {
	if a.machine == carried {
		a.machine = stale
	}
	a.hasInstance = true
	return a
}

// partedByMachine tells whether machine would keep series of two operands apart that have the same instance.
func partedByMachine(a, b addedLabels) bool {
	if a.machine > b.machine {
		a, b = b, a
	}
	return b.machine == stale || b.machine == carried && a.machine == dropped && a.hasInstance
}

func (r *rewriter) binary(e parser.BinaryExpr, needsMachine bool) (parser.Expr, addedLabels) {
	var left, right addedLabels
	if isScalar(e.LHS) || isScalar(e.RHS) {
		e.LHS, left = r.rewrite(e.LHS, needsMachine)
		e.RHS, right = r.rewrite(e.RHS, needsMachine)
		if isScalar(e.LHS) {
			return &e, right
		}
		return &e, left
	}
	m := *e.VectorMatching
	namesInstance, joinsByMachine := r.namesInstance(m.MatchingLabels, &e), m.On && slices.Contains(m.MatchingLabels, catalog.MachineLabel)
	keepsFewer := m.Card == parser.CardOneToOne
	// Labels come from the side that may have many series.
	e.LHS, left = r.rewrite(e.LHS, joinsByMachine || needsMachine && m.Card != parser.CardOneToMany)
	e.RHS, right = r.rewrite(e.RHS, joinsByMachine || needsMachine && (m.Card == parser.CardOneToMany || e.Op == parser.LOR))
	e.VectorMatching = &m

	result := left
	switch {
	case m.Card == parser.CardOneToMany:
		result = right
	case e.Op == parser.LOR:
		result = addedLabels{max(left.site, right.site), max(left.machine, right.machine), left.hasInstance || right.hasInstance}
		if partedByMachine(left, right) {
			result.machine = stale
		}
	case keepsFewer && m.On:
		result = keeping(m.MatchingLabels, namesInstance)
	case keepsFewer:
		result = left.without(m.MatchingLabels, namesInstance)
	}
	if !m.On {
		m.MatchingLabels = r.withExported(m.MatchingLabels, &e)
	}
	if !m.On && !slices.Contains(m.MatchingLabels, catalog.MachineLabel) {
		ignore := func(label string, inResult *fate) {
			m.MatchingLabels = append(slices.Clip(m.MatchingLabels), label)
			if keepsFewer {
				*inResult = dropped
			}
		}
		ignoresMachine := partedByMachine(left, right) || namesInstance && max(left.machine, right.machine) == carried
		if ignoresMachine && (!needsMachine || !keepsFewer) {
			ignore(catalog.MachineLabel, &result.machine)
		}
		mayMatch := ignoresMachine || left.machine == right.machine
		if mayMatch && min(left.site, right.site) == dropped && max(left.site, right.site) == carried {
			ignore(catalog.SiteLabel, &result.site)
		}
	}
	if slices.Contains(m.Include, catalog.InstanceLabel) {
		result = result.withOtherInstance()
	}
	return &e, result.naming(m.Include)
}

func (r *rewriter) call(e parser.Call, needsMachine bool) (parser.Expr, addedLabels) {
	readsMachine := slices.Contains(labelsRead(&e), catalog.MachineLabel)
	var result addedLabels
	e.Args = slices.Clone(e.Args)
	for i, argument := range e.Args {
		var added addedLabels
		e.Args[i], added = r.rewrite(argument, needsMachine || readsMachine)
		if kind := argument.Type(); kind == parser.ValueTypeVector || kind == parser.ValueTypeMatrix {
			result = added
		}
	}
	switch target := labelSet(&e); {
	case target == catalog.InstanceLabel:
		result = result.withOtherInstance()
	case target != "":
		result = result.naming([]string{target})
	case e.Func.Name == "absent" || e.Func.Name == "absent_over_time":
		set := absentLabels(Unwrap(e.Args[0]))
		var names []string
		set.Range(func(l labels.Label) { names = append(names, l.Name) })
		result = keeping(names, set.Has(catalog.InstanceLabel))
	}
	return &e, result
}

// namesInstance tells whether the machines of a part's series were named after one of some labels. That label is instance, unless
// a relay was given another.
func (r *rewriter) namesInstance(names []string, part parser.Expr) bool {
	if len(names) == 0 || slices.Contains(names, catalog.InstanceLabel) {
		return len(names) > 0
	}
	return r.anyTarget(part, func(s catalog.Source) bool {
		return slices.ContainsFunc(s.Target.Labels, func(l catalog.Label) bool {
			return slices.Contains(names, l.Name) && isAddressOf(s.Machine.Name, l.Value)
		})
	})
}

// withExported adds, to the labels that an operator leaves out of a part's series, those under which Lacuna may have put the series'
// own values. Where a target has the label as its machine does, any exported one is the sender's, and stays as it would there.
func (r *rewriter) withExported(names []string, part parser.Expr) []string {
	all := slices.Clip(names)
	for _, name := range names {
		overrules := func(s catalog.Source) bool {
			value := s.Machine.Label(name)
			return value != "" && !slices.Contains(s.Target.Labels, catalog.Label{Name: name, Value: value})
		}
		if r.Inventory.Current().HasLabel(name) && !namesLabel(r.written, catalog.Exported+name) && r.anyTarget(part, overrules) {
			all = append(all, catalog.Exported+name)
		}
	}
	return all
}

// anyTarget tells whether one of the targets that a part selects passes a test.
func (r *rewriter) anyTarget(part parser.Expr, passes func(catalog.Source) bool) bool {
	return slices.ContainsFunc(parser.ExtractSelectors(part), func(matchers []*labels.Matcher) bool {
		targets, err := r.targetsOf(r.Inventory.Current(), NewSelector(matchers))
		r.err = cmp.Or(r.err, err)
		return slices.ContainsFunc(targets, func(in catalog.Selected) bool { return slices.ContainsFunc(in.Sources, passes) })
	})
}

// isAddressOf tells whether a label's value is a machine's name, perhaps with a port. The name may have a site after an @.
func isAddressOf(machine, value string) bool {
	name, _, _ := strings.Cut(machine, "@")
	if host, _, err := net.SplitHostPort(value); err == nil {
		value = host
	}
	return strings.EqualFold(name, value)
}
