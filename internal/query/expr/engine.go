// Package expr evaluates PromQL with bounds.
//
// An expression is compiled to a tree, whose operators work on whole series of [bounds.Point]. Each largest part that stays
// within a machine is evaluated by the replicas, with the same operators (local.go, parts.go, remote.go). So is the first half
// of an aggregation or a top-k above it. A part that one native question can answer has the speed of the scan. What the work
// will take is estimated from the inventory before any is done. The asked node evaluates the rest a stretch of steps at a
// time, and uses the steps of a sliding range again (reuse.go). journal/bounded-expressions.md has the reasons.
package expr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// Archive answers native questions, as a [query.Service] does.
type Archive interface {
	Answer(ctx context.Context, r query.Request) (*wire.Answer, error)
	Cells(ctx context.Context, r query.Request, use func(*render.Answer) error) error
	Points(ctx context.Context, asker string, q *points.Question, use func([]points.Row) error) error
	Parts(ctx context.Context, asker string, parts []query.Part) (_ []query.PartAnswer, release func(), _ error)
	Vouch(ctx context.Context, asker string, questions []*points.Question, block int64) (*query.Voucher, error)
	SeriesEach(q *points.Question) (series int, isKnown bool)
	OverruledMatchers(ctx context.Context, c query.SeriesChoice) ([]int, error)
	CheckUnambiguous(ctx context.Context, c query.SeriesChoice, label string, grouped bool) error
	// Targets, Narrow and Run work in the asker's share of the cores.
	Targets(ctx context.Context, asker string, s *inventory.Snapshot, names, matchers catalog.Matchers) ([]catalog.Selected, error)
	Narrow(
		ctx context.Context, asker string, s *inventory.Snapshot, m catalog.Matchers, in []uint32,
	) (catalog.Matchers, error)
	Run(ctx context.Context, job sched.Job) error
}

// Inventory says which machines there are.
type Inventory interface {
	// Current returns the node's own copy.
	Current() *inventory.Snapshot
	// Refresh returns a copy that holds every declaration acknowledged so far.
	Refresh(ctx context.Context) (*inventory.Snapshot, error)
}

// Engine evaluates expressions. It is safe for concurrent use.
type Engine struct {
	Archive   Archive
	Inventory Inventory
	// StretchPoints is how many points a part of an expression should have at once. Default: 4 million.
	StretchPoints int
	// Kept, if set, has the steps of recent ranges.
	Kept *Kept
	// Now tells the present.
	Now func() time.Time
	// Later, if set, replaces Now for [LeaveOut]. Where the present is in doubt between two times, it tells the later,
	// so that a range loses no step that may be long past.
	Later func() time.Time
}

// Settling says what becomes of instants whose readings are not all due yet.
type Settling int

const (
	// AsAsked answers for them, with wide bounds.
	AsAsked Settling = iota
	// LeaveOut ends a range before them, unless they are exact anyway and no rule asks.
	LeaveOut
	// MoveBack answers for the newest settled instant instead of the one instant, with the same exception.
	MoveBack
	// Present always does so.
	Present
)

// Request is an expression, and who asks about it when.
type Request struct {
	// Expr comes from [Parse].
	Expr parser.Expr
	At   Instants
	// End is where a range was asked to end, which may lie after its last instant.
	End      int64
	Settling Settling
	// Every, unless 0, is the interval of the evaluator that asks. It may ask at any time within that.
	Every int64
	// ForRule tells that the asker has said that it evaluates a rule.
	ForRule bool
	// ShowsMissing tells that the asker sees each point's count, even if the expression does not choose that variant.
	ShowsMissing bool
	// LacunasLabels tells that site and machine are Lacuna's wherever they could also be the series' own.
	LacunasLabels bool
	// Ties makes complete figures equal if rounding cannot tell them apart; see [bounds.Ties].
	Ties  bool
	Asker string
	// Lookback, unless 0, makes a bare selector the last reading in so many milliseconds, and not the level.
	Lookback int64
	// Bound, unless Plain, is the variant by which the outer filters and top-k judge a series.
	Bound Variant
	// MustMatch makes a selector that matches no source an error. Otherwise it is empty, with a warning.
	MustMatch bool
	// OpenLabels are some that the expression groups or matches by. Each gets a warning if no series that is found has it.
	OpenLabels []string
	// Slides tells that the range may be asked for again, a little later.
	Slides bool
	// InColumns lets the series of the result have no Points; see [Series.Column].
	InColumns bool
	// Estimate asks for [Result.Estimates]. It needs one instant.
	Estimate bool
	// Line, unless empty, has each uncertain point replaced by one figure or dropped. Only a warning then tells of it.
	// It does not apply to an expression that chooses its own variants.
	Line Line
}

// Series has a point for each instant of an evaluation.
type Series struct {
	Labels labels.Labels
	Points []bounds.Point
	// column, unless it is nil, has the points in place of Points.
	column *bounds.Column
	// unseen is nil for a listed series. In a result, a label takes its place.
	unseen *unseen
	// passing is the bound that a certain or a possible line shows; see [evaluation.markPassing].
	passing Variant
}

// Exact reports whether no missing reading can change any point.
func (s Series) Exact() bool {
	for _, p := range s.eachOdd {
		if !p.IsSure() && !p.Settled() {
			return false
		}
	}
	return true
}

// Notes are what an asker should know besides the figures.
type Notes struct {
	// Warnings name what is amiss. Infos say what was answered.
	Warnings, Infos []string
	// Corrections are those that touch any selector.
	Corrections []wire.Correction
}

// Warn adds a warning, unless it is there already.
func (n *Notes) Warn(format string, args ...any) { note(&n.Warnings, fmt.Sprintf(format, args...)) }

func (n *Notes) inform(format string, args ...any) { note(&n.Infos, fmt.Sprintf(format, args...)) }

func note(notes *[]string, text string) {
	if !slices.Contains(*notes, text) {
		*notes = append(*notes, text)
	}
}

// Result is the value of an expression. Its memory stays on the account of the request.
type Result struct {
	Notes
	// At are the instants that were answered, which may be fewer or earlier than those asked about.
	At Instants
	// Series each have a point that is not absent. A scalar is one series without labels.
	Series []Series
	// Estimates has a figure for each series, on request.
	Estimates []float64
	// ruled tells that a late reading could change what was judged by one bound.
	ruled bool
	// ordered tells that the expression has put the series in order.
	ordered bool
}

func (r *Result) sort() {
	if !r.ordered {
		slices.SortFunc(r.Series, func(a, b Series) int { return labels.Compare(a.Labels, b.Labels) })
	}
}

// Exact reports whether no missing reading can change any point, or which points there are.
func (r *Result) Exact() bool { return !r.ruled && vector(r.Series).exact() }

// evaluation is the state of one request.
type evaluation struct {
	*Engine
	Request
	Notes
	// written is the expression as it was asked. Expr is what [evaluation.interpret] has made of it.
	written parser.Expr
	ctx     context.Context
	now     int64
	basis   *query.Basis
	// held is the memory of the vectors in hand, and shared those of the leaves that the expression repeats.
	held   int64
	shared map[sharedKey]vector
	// ruled has a flag for each instant of the latest run; see [evaluation.noteRuling]. The stretch that is being
	// evaluated begins at the index stretch.
	ruled   points.Steps
	stretch int
	// incomplete has the instants of the latest run at which the stored readings alone lack something. lacking has those
	// at which the part in hand is being evaluated. Both are nil unless holes are ignored.
	incomplete, lacking points.Steps
	holesUnreported     bool
	// hidden has the unseen series of the result.
	hidden vector
	// overflowed tells that an attempt ended with errOverflow, and manyNames that one did with errManyNames.
	overflowed, manyNames bool
	// instancesRepeat and notInParts are likewise for [evaluation.withoutParts].
	instancesRepeat, notInParts bool
	// guessedSeries and countsSeries are for [evaluation.countManySeries].
	guessedSeries, countsSeries bool
	// targets is for [evaluation.targetsOf].
	targets []foundTargets
	// rider is nil unless a voucher is to come with the parts.
	rider *rider
	// answers has what the replicas have given, by the plan of their parts' first leaves.
	answers map[*plan]*query.PartAnswer
	// found tells, by the name of each selector with series, whether it has found any.
	found map[string]bool
	// labelled tells, for each of OpenLabels, whether a listed series has it. It is empty until one is found.
	labelled map[string]bool
	onReplica
}

// onReplica is the state of a replica that evaluates a part. It is zero on the asked node.
type onReplica struct {
	team *points.Team
	// plans has the plan of each question of the team, and batch answers the questions for the machines in hand.
	plans []*plan
	batch points.Asker
	// arena has room for series, until the batch ends.
	arena *arena
	// paid is the most that it has held, which stays on the team's account.
	paid    int64
	builder labels.ScratchBuilder
}

func (g *Engine) begin(ctx context.Context, r Request) *evaluation {
	now := g.Now
	if r.Settling == LeaveOut && g.Later != nil {
		now = g.Later
	}
	basis := new(query.Basis)
	e := g.newEvaluation(basis.In(ctx), r)
	e.basis, e.now = basis, now().UnixMilli()
	return e
}

func (g *Engine) newEvaluation(ctx context.Context, r Request) *evaluation {
	return &evaluation{
		Engine: g, Request: r, written: r.Expr, ctx: ctx, answers: map[*plan]*query.PartAnswer{},
		shared: map[sharedKey]vector{}, found: map[string]bool{}, labelled: map[string]bool{},
	}
}

// Evaluate answers a request whose expression is a scalar or an instant vector. Errors are of type
// *[wire.Error], or are those of ctx.
func (g *Engine) Evaluate(ctx context.Context, r Request) (*Result, error) {
	e := g.begin(ctx, r)
	result, err := e.evaluateOneState()
	if err != nil {
		return nil, e.explain(err)
	}
	result.Notes = e.Notes
	result.Corrections = e.basis.Corrections()
	return result, nil
}

const (
	// Retractions may never pause, so only the first strictTries are given up for them.
	strictTries = 2
	mostTries   = 10
)

// evaluateOneState starts again if a change that touches the expression came between two of its questions.
func (e *evaluation) evaluateOneState() (*Result, error) {
	for try := range mostTries {
		result, err := e.evaluate()
		check := e.basis.IsOneState
		if try >= strictTries {
			check = e.basis.BoundsOneState
		}
		if stands, failure := check(); stands || failure != nil {
			return result, cmp.Or(err, failure)
		}
		if err := cmp.Or(e.ctx.Err(), e.forget()); err != nil {
			return nil, err
		}
	}
	return nil, wire.Unavailablef("what the expression selects was corrected or added to during each of %d tries: ask again, or narrow it", mostTries)
}

// evaluate compiles on the node's own inventory, which the leaves' questions bring up to date. If the newer one gives
// another program, or another instant to answer, it starts again.
func (e *evaluation) evaluate() (*Result, error) {
	for {
		before := e.Inventory.Current()
		p, err := e.prepare()
		if err != nil {
			return nil, err
		}
		result, err := e.answer(p)
		switch {
		case errors.Is(err, errOverflow):
			e.overflowed = true
		case e.guessedSeries && (wire.HasCode(err, wire.CodeTooLarge) || wire.HasCode(err, query.CodeNotInParts)):
			e.guessedSeries, e.countsSeries = false, true
		case e.withoutParts(err):
		case errors.Is(err, errManyNames):
			e.manyNames = true
		case wire.HasCode(err, wire.CodeExpired) && e.Inventory.Current().Revision != before.Revision: // more steps may be left out now
		case e.Inventory.Current().Version == before.Version || e.ctx.Err() != nil:
			return result, err
		default:
			evaluated := e.Expr
			newer, refusal := e.prepare()
			if refusal != nil || slices.Equal(newer.assumed, p.assumed) && e.Expr.String() == evaluated.String() && e.settlesAlike(p, newer) {
				return result, cmp.Or(err, refusal)
			}
		}
		if err := e.forget(); err != nil {
			return nil, err
		}
	}
}

// prepare interprets and compiles the expression on the node's own inventory.
func (e *evaluation) prepare() (*program, error) {
	if err := e.interpret(); err != nil {
		return nil, err
	}
	if e.Line == ObservedLine && e.drawsLines() {
		return e.compile(ignoreHoles)
	}
	return e.compile(boundHoles)
}

// forget drops what an attempt has gathered.
func (e *evaluation) forget() error {
	e.Notes = Notes{}
	e.basis.Reset()
	clear(e.found)
	clear(e.labelled)
	return e.hold(0)
}

// planned returns the inventory of the latest question, whose terms a void may have changed since.
func (e *evaluation) planned() *inventory.Snapshot {
	if snapshot := e.basis.Planned(); snapshot != nil {
		return snapshot
	}
	return e.Inventory.Current()
}

func (e *evaluation) answer(p *program) (_ *Result, err error) {
	var guess *program
	if e.Estimate {
		if guess, err = e.compile(guessHoles); err != nil {
			return nil, err
		}
	}
	result := &Result{}
	if result.At, err = e.skipExpired(p, e.At); err != nil {
		return nil, err
	}
	if result.Series, result.At, err = e.runSettled(p, result.At); err != nil {
		return nil, err
	}
	if !e.InColumns || e.drawsLines() && e.Line != ObservedLine {
		result.Series, err = e.spreadAll(result.Series)
		if err != nil {
			return nil, err
		}
	}
	result.ruled = e.ruled.HasAny(0, result.At.Count)
	if result.ruled {
		e.Warn("readings are missing, and could change which series pass where one bound was judged")
	}
	result.ordered = p.ordered && e.At.Count == 1
	result.sort()
	e.warnOfNothing()
	if !result.Exact() || e.incomplete.HasAny(0, result.At.Count) {
		err = e.warnOfHolds(p)
	}
	if err == nil && guess != nil {
		result.Estimates, err = e.estimates(guess, result)
	}
	if err == nil && e.drawsLines() {
		e.drawLines(result)
	}
	return result, err
}

// explain returns the cause of a failure: a limit, or else the end of the request if that has come.
func (e *evaluation) explain(err error) error {
	if e.ctx.Err() != nil && !wire.HasCode(err, wire.CodeTooLarge) {
		return e.ctx.Err()
	}
	return err
}

// unanswerable is the error for an expression that is well formed, but has no value.
func unanswerable(format string, args ...any) error {
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeInvalid, format, args...)
}

func unsupported(what, remedy string) error {
	return unanswerable("%s is not supported: %s", what, remedy)
}

// excuseNoMatch turns the refusal of a selector that matches nothing into a warning.
func (e *evaluation) excuseNoMatch(p *plan, err error) error {
	if e.MustMatch || !wire.HasCode(err, wire.CodeNoMatch) {
		return err
	}
	e.Warn("no declared source matches the selector of %.100q, so its empty result says nothing about completeness",
		p.name())
	return nil
}
