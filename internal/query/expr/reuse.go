package expr

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/sizedcache"
)

// A dashboard asks for nearly the same steps again and again. This file keeps the steps of a range, and uses those again for which
// the replicas vouch that nothing has changed. See journal/sliding-ranges.md.

// Kept has the steps of recent ranges. It is safe for concurrent use.
type Kept struct {
	// Always keeps steps however little that gains. It is for tests.
	Always bool

	ranges *sizedcache.Cache[string, *keptRange]
	// largest is the most bytes that one range may take.
	largest int64
	reused  prometheus.Counter
}

// NewKept returns an empty store of steps, which takes about so many bytes at most.
func NewKept(bytes int64, registerer prometheus.Registerer) *Kept {
	return &Kept{
		ranges: sizedcache.New[string, *keptRange](bytes), largest: bytes / 4,
		reused: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "lacuna_query_reused_steps_total", Help: "Steps of PromQL ranges that were answered from an earlier evaluation.",
		}),
	}
}

// keptRange is never changed. One without a voucher has no steps, and only notes that the range was asked for.
type keptRange struct {
	// voucher was given before any of the steps was evaluated, or has confirmed it since.
	voucher *query.Voucher
	at      Instants
	// vouched is how many of the steps that holds for. The facts of those after settled were still coming in.
	vouched           int
	settled           int64
	series            []keptSeries
	ruled, incomplete []byte
	// idleUntil is when keeping its steps is next tried, if that gained nothing.
	idleUntil time.Time
}

type keptSeries struct {
	labels labels.Labels
	open   points.Names
	// data has the bytes of [Series.append].
	data []byte
}

const (
	// A range is worth a voucher from so many steps, and so many sources × steps, on.
	fewestSteps, fewestSourceSteps = 16, 500
	// The steps of a range lie in about so many blocks, and its windows in no more than mostBlocks.
	blocksInRange, mostBlocks = 32, 4096
	// Steps are kept if evaluating them takes so many times as long as a voucher. Otherwise that is tried again after idleTime.
	leastGain, idleTime = 2, 10 * time.Minute
)

// runReusing returns a program's vector. It evaluates only the steps that are not kept, or that may have changed.
func (e *evaluation) runReusing(p *program, at Instants) (vector, error) {
	into := e.newSplice(at)
	key, old := e.findKept(p, at)
	if old == nil {
		err := e.runSteps(p, into, 0, at.Count)
		return into.all, err
	}
	warnings, expected := len(e.Warnings), old.expectedSteps(at)
	var voucher *query.Voucher
	if expected > 0 && expected < at.Count {
		var err error
		voucher, err = e.runBeforeVoucher(p, into, expected)
		if err != nil {
			return nil, err
		}
	}
	began := time.Now()
	if voucher == nil {
		voucher = e.vouch(p, at)
	}
	vouching := time.Since(began)
	if expected > 0 && expected < at.Count {
		// The old voucher came before the kept and the new steps, and this one after both.
		same := old.sameSteps(p, at, stepRange{0, at.Count}, voucher)
		if len(same) > 0 && same[0].from == 0 && same[0].to >= expected {
			err := e.addKept(into, old, []stepRange{{0, expected}})
			e.Kept.reused.Add(float64(expected))
			if err == nil && (len(e.Warnings) > warnings || !e.keep(key, voucher, into, same[0].to)) {
				e.Kept.note(key, idleTime)
			}
			return into.all, err
		}
		e.Warnings = e.Warnings[:warnings]
		err := e.empty(into)
		if err != nil {
			return nil, err
		}
	}
	clean := old.cleanSteps(p, at, voucher)
	newest, err := e.runAround(p, into, old, clean)
	if err == nil && len(clean) > 0 && newest != (stepRange{}) {
		// The newest steps were read after the voucher. They show the same state as the others only if those still stand.
		later := e.vouch(p, at)
		if !standBeside(p, at, newest, voucher, later) {
			voucher, clean, e.Warnings = later, nil, e.Warnings[:warnings]
			err = cmp.Or(e.empty(into), e.runSteps(p, into, 0, at.Count))
		}
	}
	for _, steps := range clean {
		e.Kept.reused.Add(float64(steps.to - steps.from))
	}
	isQuick := len(clean) == 0 && time.Since(began) < (1+leastGain)*vouching && !e.Kept.Always
	switch {
	case err != nil || len(clean) == 1 && clean[0] == stepRange{0, at.Count}:
	case voucher == nil || isQuick || len(e.Warnings) > warnings || !e.keep(key, voucher, into, at.Count): // a warning has no step
		e.Kept.note(key, idleTime)
	}
	return into.all, err
}

// rider is the request for a voucher, which travels behind the parts of a stretch.
type rider struct {
	parts []query.Part
	// voucher is what came of it for the latest stretch, or nil.
	voucher *query.Voucher
}

// runBeforeVoucher adds the steps of a splice from one on. If one request has all that they rest on, it also returns a voucher for the
// whole range, which the replicas have given after those steps. That spares a round trip and a barrier.
func (e *evaluation) runBeforeVoucher(p *program, into *splice, from int) (*query.Voucher, error) {
	own, questions := new(rider), vouchedQuestions(p, into.at)
	if questions != nil && p.plansInParts() == len(questions) {
		own.parts, e.rider = query.VoucherParts(questions, blockOf(into.at)), own
	}
	err := e.runSteps(p, into, from, into.at.Count)
	e.rider = nil
	return own.voucher, err
}

// plansInParts counts the leaves that one request for all parts answers.
func (p *program) plansInParts() (n int) {
	for _, part := range p.parts {
		n += len(part.leaves) + len(part.twins)
	}
	return n
}

// runAround fills a splice with the clean steps of a kept range, and evaluates the others. It returns those that it evaluated last, if any.
func (e *evaluation) runAround(p *program, into *splice, old *keptRange, clean []stepRange) (newest stepRange, _ error) {
	err := e.addKept(into, old, clean)
	next := 0
	for _, steps := range append(clean, stepRange{into.at.Count, into.at.Count}) {
		if err == nil && next < steps.from {
			newest = stepRange{next, steps.from}
			err = e.runSteps(p, into, next, steps.from)
		}
		next = steps.to
	}
	return newest, err
}

// empty takes all steps out of a splice.
func (e *evaluation) empty(into *splice) error {
	clear(e.ruled)
	clear(e.incomplete)
	clear(into.index)
	into.all = nil
	return e.hold(into.held)
}

// expectedSteps returns how many of the first of some instants are kept, and will probably be vouched for.
func (k *keptRange) expectedSteps(at Instants) int {
	if k.vouched == 0 || at.First < k.at.First {
		return 0
	}
	return at.upTo(min(k.at.At(k.vouched-1), k.settled))
}

// standBeside tells whether two vouchers agree about all steps but some. The later one may be nil.
func standBeside(p *program, at Instants, but stepRange, earlier, later *query.Voucher) bool {
	agree := func(steps stepRange) bool {
		return steps.from == steps.to || haveSameFacts(p, at, steps, earlier, later)
	}
	return later != nil && later.HasDeclarationsOf(earlier) && agree(stepRange{0, but.from}) && agree(stepRange{but.to, at.Count})
}

// haveSameFacts tells whether two vouchers with the same declarations agree about the facts on which some steps rest.
func haveSameFacts(p *program, at Instants, steps stepRange, earlier, later *query.Voucher) bool {
	question := 0
	for _, l := range p.leaves {
		if l.plan == nil {
			continue
		}
		if !later.HasFactsOf(earlier, question, spanOfSteps(l, at.head(steps.to).after(steps.from))) {
			return false
		}
		question++
	}
	return true
}

// note notes that a range was asked for, and for how long its steps are not worth keeping.
func (k *Kept) note(key string, idle time.Duration) {
	if k.Always {
		idle = 0
	}
	k.ranges.Replace(key, &keptRange{idleUntil: time.Now().Add(idle)}, seriesBytes+int64(len(key)))
}

// findKept returns the key of a program's steps, and what is kept under that. It returns nil unless a voucher is worth asking for.
func (e *evaluation) findKept(p *program, at Instants) (key string, old *keptRange) {
	if !e.mayReuse(p, at) {
		return "", nil
	}
	sites, limited := query.SitesOf(e.ctx)
	text := fmt.Appendf(nil, "%q %q %q %t %d %d %d", e.Expr, p.assumed, sites, limited, at.Step, at.First%at.Step, blockOf(at))
	text = fmt.Append(text, p.holes, e.Lookback, e.Ties, e.overflowed, e.manyNames)
	for _, l := range p.leaves {
		text = fmt.Append(text, l.plan != nil && l.plan.isNative())
	}
	key = string(text)
	old, found := e.Kept.ranges.Get(key)
	switch {
	case found && old.idleUntil.After(time.Now()):
		return "", nil
	case found:
		return key, old
	case at.First%at.Step == 0 || e.Kept.Always: // as Grafana asks
		return key, &keptRange{}
	}
	e.Kept.note(key, 0)
	return "", nil
}

// mayReuse tells whether each step of a program's result depends on its instant and on the archive alone, and may be worth keeping.
// Sums of streams are as quick from the replicas' running totals.
func (e *evaluation) mayReuse(p *program, at Instants) bool {
	isPlain := !e.MustMatch && !e.ShowsMissing && len(e.OpenLabels) == 0 && e.Bound == Plain && !e.passesByRange()
	if e.Kept == nil || !e.Slides || !isPlain || p.atEdge || p.recounts || p.holes == guessHoles || at.Count < 2 ||
		e.Inventory.Current().Features < placement.DatedFeatures {
		return false
	}
	var sources float64
	err := e.eachSurvey(p, func(l *leaf) {
		if l.plan.hasSeries() || !l.plan.isNative() || l.plan.across == "" {
			sources += l.survey.sources
		}
	})
	return err == nil && (e.Kept.Always || at.Count >= fewestSteps && sources*float64(at.Count) >= fewestSourceSteps)
}

// passesByRange tells whether the bound that a line shows may depend on other steps, as where a series passes on both sides of an "or".
func (e *evaluation) passesByRange() (does bool) {
	parser.Inspect(e.Expr, func(node parser.Node, _ []parser.Node) error {
		binary, is := node.(*parser.BinaryExpr)
		does = does || is && binary.Op == parser.LOR && e.Line != "" && e.Line != ObservedLine
		return nil
	})
	return does
}

// blockOf returns the length of the blocks in which the replicas vouch for some instants.
func blockOf(at Instants) int64 { return at.Step << bits.Len(uint(at.Count/(2*blocksInRange))) }

// vouch returns the voucher for a program at some instants, or nil. The evaluation meets any refusal again.
func (e *evaluation) vouch(p *program, at Instants) *query.Voucher {
	questions := vouchedQuestions(p, at)
	if questions == nil {
		return nil
	}
	voucher, err := e.Archive.Vouch(e.ctx, e.Asker, questions, blockOf(at))
	if err != nil {
		return nil
	}
	return voucher
}

// vouchedQuestions returns a question for each selector of a program at some instants, or nil if there can be no voucher for them.
func vouchedQuestions(p *program, at Instants) (questions []*points.Question) {
	for _, l := range p.leaves {
		if l.plan == nil {
			continue
		}
		own, _ := l.scope.when(at)
		span := l.span(at)
		if own.Count == 0 || span.From < 0 || span.Length()/blockOf(at) > mostBlocks {
			return nil
		}
		function := l.function
		if l.plan.then != "" {
			function = points.Level
		}
		questions = append(questions, l.plan.pointsQuestion(function, l.plan.of(own).distinct()))
	}
	return questions
}

// stepRange is the steps from one up to another.
type stepRange struct{ from, to int }

// sameSteps returns, in order, those of some steps about whose facts the kept voucher agrees with another. That may be nil.
func (k *keptRange) sameSteps(p *program, at Instants, steps stepRange, voucher *query.Voucher) (clean []stepRange) {
	if voucher == nil || k.voucher == nil || !voucher.HasDeclarationsOf(k.voucher) {
		return nil
	}
	var add func(from, to int)
	add = func(from, to int) {
		isClean := haveSameFacts(p, at, stepRange{from, to}, k.voucher, voucher)
		switch n := len(clean) - 1; {
		case isClean && n >= 0 && clean[n].to == from:
			clean[n].to = to
		case isClean:
			clean = append(clean, stepRange{from, to})
		case to-from > 1:
			add(from, (from+to)/2)
			add((from+to)/2, to)
		}
	}
	if steps.from < steps.to {
		add(steps.from, steps.to)
	}
	return clean
}

// cleanSteps returns, in order, the steps of some instants that are kept, and for which a voucher vouches. That may be nil.
// Each evaluation between them opens every series again, so it returns only the two longest ranges.
func (k *keptRange) cleanSteps(p *program, at Instants, voucher *query.Voucher) []stepRange {
	clean := k.sameSteps(p, at, stepRange{at.upTo(k.at.First - 1), at.upTo(k.at.At(k.vouched - 1))}, voucher)
	slices.SortFunc(clean, func(a, b stepRange) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	clean = clean[:min(len(clean), 2)]
	if len(clean) == 2 && clean[1].to-clean[1].from < at.Count/8 {
		clean = clean[:1]
	}
	slices.SortFunc(clean, func(a, b stepRange) int { return cmp.Compare(a.from, b.from) })
	return clean
}

// spanOfSteps is [leaf.span], which is never turned round where a subquery's windows hold no instant.
func spanOfSteps(l *leaf, at Instants) model.Span {
	span := l.span(at)
	return model.Span{From: min(span.From, span.To), To: max(span.From, span.To)}
}

// addKept adds some steps of a kept range to a splice.
func (e *evaluation) addKept(into *splice, k *keptRange, clean []stepRange) error {
	if len(clean) == 0 {
		return nil
	}
	shift, column := int((into.at.First-k.at.First)/k.at.Step), bounds.NewColumn(k.at.Count)
	for _, steps := range clean {
		e.ruled[steps.from:steps.to].Receive(k.ruled[steps.from+shift : steps.to+shift])
		if e.incomplete != nil {
			e.incomplete[steps.from:steps.to].Receive(k.incomplete[steps.from+shift : steps.to+shift])
		}
	}
	for _, kept := range k.series {
		s := Series{Labels: kept.labels, column: column}
		if !kept.open.IsEmpty() {
			s.unseen = opening(kept.open, make([]float64, k.at.Count))
		}
		err := cmp.Or(s.receive(kept.data), e.ctx.Err())
		for i := 0; i < len(clean) && err == nil; i++ {
			err = e.addSteps(into, &s, clean[i].from+shift, clean[i].to+shift, clean[i].from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keep keeps the steps of a splice, unless they are too many. The voucher holds for so many of them.
func (e *evaluation) keep(key string, voucher *query.Voucher, from *splice, vouched int) bool {
	k := &keptRange{
		voucher: voucher, at: from.at, vouched: vouched, settled: e.now - blockOf(from.at) - 2*query.MostDelivery,
		ruled: e.ruled.Append(nil), incomplete: e.incomplete.Append(nil),
	}
	bytes := seriesBytes + int64(len(key)+2*from.at.Count) + voucher.Bytes()
	var data []byte
	for i := range from.all {
		s := &from.all[i]
		data = s.append(data[:0])
		k.series = append(k.series, keptSeries{s.Labels, s.open(), slices.Clone(data)})
		bytes += seriesBytes + int64(s.Labels.ByteSize()) + int64(len(data))
		if bytes > e.Kept.largest {
			return false
		}
	}
	e.Kept.ranges.Replace(key, k, bytes)
	return true
}
