package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/spelling"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// MaxCells is the most cells, series times buckets, that an answer may have.
const MaxCells = 10_000_000

// pageCells is the most that a page has, unless it is of one bucket. That is about 100 MB of JSON.
const pageCells = 2_000_000

// Request is a query and who asks it.
type Request struct {
	wire.Query
	// Asker is the unit of fair sharing, such as a token's name or an address.
	Asker string
	// Rest is the range that follows a page.
	Rest wire.Span
	// Window, if set, is the width of a bucket, and Step only the distance from one to the next.
	// There are as many buckets as end no later than To.
	Window wire.Duration
	// CellsOnly waives the totals and the reports, which need a look at every source. The answer is
	// then never called complete.
	CellsOnly bool
	// OmitEnded waives the series of groups whose sources had all ended before the range.
	OmitEnded bool
	// PerMachine says that By only tells the terms of single machines apart, so that a sum need not have kept those labels.
	PerMachine bool
	// WithinLives is that of [scan.Input].
	WithinLives bool
	// Scrapes has each target count as one source, whose readings are its scrapes. It is only for counting them.
	Scrapes bool
	// CouldBePartial says that the asker could have set Partial, so that an error may advise it.
	CouldBePartial bool
	// NoNotes leaves [wire.AnswerNotes] out of the binary encoding.
	NoNotes bool
	// Plain asks for the first version of the binary encoding, which has no then, coverage or hold_unknown.
	Plain bool
}

func checkRange(s wire.Selection) error {
	if s.From < 0 || s.To > wire.MaxTime || s.From >= s.To {
		return wire.Invalidf("the range from %d to %d is empty or outside the years 1970 to 9999: "+
			"give Unix milliseconds, with from before to", s.From, s.To)
	}
	return nil
}

// question checks a request, and fills in its defaults.
func (r *Request) question() (*scan.Question, error) {
	if err := checkRange(r.Selection()); err != nil {
		return nil, err
	}
	if r.Calendar != "" {
		return nil, wire.Invalidf("this question takes no calendar step: give a fixed one, such as 24h")
	}
	q := &scan.Question{
		By: r.By, Detail: cmp.Or(r.Detail, wire.DetailSources), Level: r.Over == "", CellsOnly: r.CellsOnly,
	}
	var errs [3]error
	q.Then, errs[2] = model.ParseThen(r.Then)
	q.Over, errs[0] = model.ParseOver(r.Over)
	q.Across, errs[1] = model.ParseAcross(r.Across)
	length := r.To - r.From
	q.Span, q.Step = model.Span{From: r.From, To: r.To}, cmp.Or(int64(r.Step), length)
	q.Width = cmp.Or(int64(r.Window), q.Step)
	switch err := cmp.Or(errs[:]...); {
	case err != nil:
		return nil, wire.Invalidf("%v", err)
	case r.Over != "" && r.Then != "":
		return nil, wire.ErrOverAndThen()
	case q.Detail != wire.DetailSources && q.Detail != wire.DetailHoles && q.Detail != wire.DetailSummary:
		return nil, wire.Invalidf("detail is %.60q: use sources, holes or summary", q.Detail)
	case q.Step < 1 || q.Step > wire.MaxTime:
		return nil, wire.Invalidf("a step of %d ms is out of range: give at least 1ms, or none for one bucket", q.Step)
	case r.Window < 0 || int64(r.Window) > length:
		return nil, wire.Invalidf("a window of %d ms does not fit in the range: shorten it", r.Window)
	}
	buckets := (length-1)/q.Step + 1
	if r.Window != 0 {
		buckets = (length-q.Width)/q.Step + 1
		q.To = q.From + (buckets-1)*q.Step + q.Width
	}
	if buckets > MaxCells {
		return nil, wire.TooLargef(
			"the query has %d buckets, and an answer may have %d cells: lengthen the step or shorten the range",
			buckets, MaxCells)
	}
	q.Buckets = int(buckets)
	return q, nil
}

// plan is a selection on one snapshot of the inventory.
type plan struct {
	snapshot *inventory.Snapshot
	selected []catalog.Selected
	// targets has those that match, if the asker takes them. They count among the sources.
	targets  []catalog.Selected
	matchers catalog.Matchers // for their series
	sources  int
	// undeclared has the groups in which machines may match that are not declared.
	undeclared []wire.Group
	// corrections has those that touch the selection, for each machine.
	corrections []wire.Correction
	// reached is the cluster's time just before the snapshot was taken.
	reached int64
	// cachedByAll tells that the range lies in the last sharedDays.
	cachedByAll bool
	// final tells replicas to answer even if they know a newer inventory.
	final bool
	// used tells that a pass has been made on it, which would have sent back a stale plan.
	used bool
	// scope, if set, is what every question on the plan scans. They are then pieces of one, and have the same groups.
	scope *scope
	// again plans the selection on the present inventory. It is nil in a copy that is not to be renewed.
	again func() (*plan, error)
}

// sharedDays is how many days' files every replica of a shard may keep in its file cache, and not only its home.
const sharedDays = 3

// mostBehind is how many revisions a plan may be old when a pass over the replicas begins. They keep several times as many.
const mostBehind = 64

// renew replaces a plan whose inventory the replicas may have forgotten, as they do during a long question
// of several passes. A later pass may then see more sources, groups and retractions than an earlier one. After any other
// correction that touches it, the question begins again.
func (e *Service) renew(ctx context.Context, p *plan) error {
	if p.again == nil {
		return nil
	}
	revision, used := p.snapshot.Revision, p.used
	p.used = true
	if _, err := e.Inventory.At(ctx, revision, e.Transport.Name()); err == nil && e.Inventory.Current().Revision <= revision+mostBehind {
		return nil
	}
	fresh, err := p.again()
	if err != nil {
		return err
	}
	if used && !onlyWidens(fresh.corrections, p.corrections) {
		return &staleError{}
	}
	if len(p.undeclared) > 0 { // which the earlier passes lack
		fresh.undeclared = p.undeclared
	}
	fresh.reached = p.reached // the earlier passes lack the machines that have begun since
	fresh.final, fresh.used, fresh.again = p.final || used, true, p.again
	*p = *fresh
	return nil
}

// staleError says that a plan's inventory may not be the newest.
type staleError struct {
	// node has a newer one, and has passed a barrier since the query began. Without such a node,
	// only a quorum can tell.
	node     string
	revision uint64
}

func (e *staleError) Error() string { return "the inventory may have changed" }

// withPlan calls run with a plan for a selection. If a replica knows a newer inventory, it learns
// that and calls run once more. Every declaration that returned before the query began is in that
// one, so whatever is newer still may be ignored.
func (e *Service) withPlan(ctx context.Context, asker string, s wire.Selection, reach view.Reach, run func(*plan) error) error {
	planner, err := e.newPlanner(ctx, asker, s, reach)
	if err != nil {
		return err
	}
	defer planner.close()
	for round := 0; ; round++ {
		p, err := planner.plan()
		if err != nil {
			return err
		}
		planner.notePlan(p, round > 0)
		var stale *staleError
		if err := run(p); !errors.As(err, &stale) {
			planner.noteAnswered(p)
			return err
		}
		if err := e.catchUp(ctx, stale); err != nil {
			return err
		}
	}
}

// planner plans one selection, as often as that is needed.
type planner struct {
	service   *Service
	ctx       context.Context
	asker     string
	selection wire.Selection
	reach     view.Reach
	matchers  catalog.Matchers
	// held has the memory of the matchers, and the planned bytes of the latest plan.
	held    *memory.Reservation
	planned int64
}

// newPlanner returns a planner, which must be closed.
func (e *Service) newPlanner(ctx context.Context, asker string, s wire.Selection, reach view.Reach) (*planner, error) {
	NoteEnd(ctx, s.To)
	e.Asked()
	sched.SetBrief(ctx, s.To-s.From <= briefRange)
	held := e.Account.Open(ctx, asker)
	matchers, err := e.ParseMatchers(ctx, asker, s.Match, held)
	if err != nil {
		held.Release()
		return nil, err
	}
	return &planner{service: e, ctx: ctx, asker: asker, selection: s, reach: reach, matchers: matchers, held: held}, nil
}

func (n *planner) close() { n.held.Release() }

// plan returns a plan on the present inventory.
func (n *planner) plan() (*plan, error) {
	p, err := n.service.plan(n.ctx, n.asker, n.selection, n.matchers)
	if err != nil {
		return nil, err
	}
	n.held.Shrink(n.planned)
	n.planned = p.bytes()
	return p, n.held.TryGrow(n.planned)
}

// notePlan comes before a plan is run.
func (n *planner) notePlan(p *plan, final bool) {
	p.final, p.again = final, n.plan
	notePlan(n.ctx, n.selection, n.reach, p)
	noteInBasis(n.ctx, func(b *Basis) { b.planned = p.snapshot })
}

// noteAnswered comes after a plan has been run, unless it was stale.
func (n *planner) noteAnswered(p *plan) {
	noteCorrections(n.ctx, p.corrections)
	n.service.noteAnswered(n.ctx, n.asker, n.selection, p.snapshot)
}

// catchUp learns the inventory of a node, or, without one or should that fail, of a quorum.
func (e *Service) catchUp(ctx context.Context, stale *staleError) error {
	if stale.node == "" {
		return e.refresh(ctx)
	}
	quick, cancel := context.WithTimeout(ctx, e.syncWait(stale.node))
	defer cancel()
	// A change goes to all nodes at once, so it has mostly come here too while the reply was on its way.
	if e.Inventory.Current().Revision >= stale.revision || e.Inventory.SyncWith(quick, stale.node) == nil {
		return nil
	}
	return e.refresh(ctx)
}

func (e *Service) refresh(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := e.Inventory.Refresh(limited)
	return inventoryError(ctx, err)
}

func inventoryError(ctx context.Context, err error) error {
	var known *wire.Error
	if err == nil || errors.As(err, &known) || ctx.Err() != nil {
		return err
	}
	return wire.Unavailablef("this node cannot confirm that its inventory is current (%v): try again, "+
		"or ask another node", err)
}

// bytes returns the memory of the plan's own lists of sources. Whole slices lend it theirs.
func (p *plan) bytes() (n int64) {
	for _, list := range [...][]catalog.Selected{p.selected, p.targets} {
		for _, s := range list {
			if !s.Whole {
				n += int64(len(s.Sources)) * sourceBytes
			}
		}
	}
	return n
}

const sourceBytes = int64(unsafe.Sizeof(catalog.Source{}))

func (e *Service) plan(
	ctx context.Context, asker string, s wire.Selection, matchers catalog.Matchers,
) (*plan, error) {
	if err := checkSitesNamed(ctx, matchers); err != nil {
		return nil, err
	}
	if !optionsOf(ctx).backup { // a backup calls nothing complete, and may be wanted most when the disks are full
		if err := e.Inventory.Recorded(ctx, s.To); err != nil {
			return nil, err
		}
	}
	for refreshed := false; ; refreshed = true {
		reached, _ := e.Inventory.Present()
		snapshot, err := e.decided(ctx, s.Metric, matchers, s.To)
		if err != nil {
			return nil, inventoryError(ctx, err)
		}
		// Where horizons differ, only the sources tell from when the question would work.
		expired := scan.CheckKept(s.From, snapshot.LatestHorizon())
		if expired != nil && snapshot.LatestHorizon() == snapshot.Horizon {
			return nil, expired
		}
		if err := awaitSlotToPlan(ctx, snapshot, matchers, (s.To-s.From)/model.Day); err != nil {
			return nil, err
		}
		p, err := e.selectOn(ctx, asker, s, matchers, snapshot)
		if err != nil {
			return nil, err
		}
		if expired != nil && optionsOf(ctx).tolerance != listDoubt { // a list takes each source from its own horizon
			if err := scan.CheckKept(s.From, p.horizon(ctx)); err != nil {
				return nil, err
			}
		}
		switch refusal := cmp.Or(e.checkSummed(ctx, asker, s, matchers, snapshot), p.checkKnown(ctx, s, matchers)); {
		case refusal != nil && refreshed:
			return nil, refusal
		case refusal != nil: // a label may just have been declared, or an older backup restored
		case int64(p.sources) > math.MaxInt64/(s.To-s.From+1): // a source may have a slot for each millisecond
			return nil, wire.TooLargef(
				"%d sources from %d to %d may have more readings than 63 bits can count: shorten the range", p.sources,
				s.From, s.To)
		case p.sources > 0:
			p.reached = reached
			p.corrections, err = e.touching(ctx, asker, s, matchers, snapshot)
			return p, err
		case refreshed:
			e.noteAnswered(ctx, asker, s, snapshot)
			return nil, cmp.Or(e.checkAllVoided(ctx, asker, s, matchers, snapshot), noMatch(ctx, s, matchers, snapshot))
		}
		if err := e.refresh(ctx); err != nil {
			return nil, err
		}
	}
}

// selectOn begins a plan with the sources that an inventory has for a selection.
func (e *Service) selectOn(
	ctx context.Context, asker string, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot,
) (*plan, error) {
	narrowed, err := e.Narrow(ctx, asker, snapshot, matchers, nil)
	if err != nil {
		return nil, err
	}
	p := &plan{snapshot: snapshot, selected: selectStreams(ctx, s, snapshot, narrowed)}
	p.cachedByAll = s.From >= e.Now().UnixMilli()-sharedDays*model.Day
	for _, selected := range p.selected {
		p.sources += len(selected.Sources)
	}
	return p, e.addTargets(ctx, asker, p, s, matchers)
}

func (e *Service) decided(ctx context.Context, metric string, matchers catalog.Matchers, to int64) (*inventory.Snapshot, error) {
	if matchers.Costly() {
		matchers = nil // wait for any half-made declaration, rather than test its machines here
	}
	snapshot, err := e.Inventory.Decided(ctx, metric, matchers, to)
	if err != nil || optionsOf(ctx).asStored {
		return snapshot, err
	}
	return snapshot.Counted(), nil
}

func noMatch(ctx context.Context, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot) error {
	names := optionsOf(ctx).metrics
	if optionsOf(ctx).several {
		return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch,
			"no source matches %.300s: check the names and labels against /v1/machines", slices.Concat(names, matchers))
	}
	if _, limited := SitesOf(ctx); limited { // which metrics other sites have is their affair
		return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch,
			"no source of %.100q at the token's sites matches %.200q: check both against /v1/machines",
			s.Metric, s.Match)
	}
	if _, declared := snapshot.MetricID(s.Metric); !declared && len(snapshot.SelectTargets(s.Metric, nil)) == 0 {
		if nearest := spelling.Nearest(s.Metric, snapshot.Metrics()); nearest != "" {
			return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch,
				"no machine declares the metric %.255q: the nearest is %q", s.Metric, nearest)
		}
		return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch,
			"no machine declares the metric %.100q, or any other: start an agent, or import a file", s.Metric)
	}
	mend := "check the labels against /v1/machines"
	if m, nearest := snapshot.Misspelt(matchers); m != nil {
		mend = fmt.Sprintf("the nearest %s is %q", m.Name, nearest)
	}
	return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch, "no source of %.100q matches %.200q: %s", s.Metric, s.Match, mend)
}

// representatives returns one machine of each group among some sources, by the group's key.
func representatives(q *scan.Question, selected []catalog.Selected) map[string]*catalog.Machine {
	found := map[string]*catalog.Machine{}
	var key []byte
	var splitter catalog.Splitter
	for i := range selected {
		for alike := range splitter.Split(&selected[i], q.By) {
			key = q.AppendKeyOf(key[:0], alike)
			if found[string(key)] == nil {
				found[string(key)] = alike.Machine()
			}
		}
	}
	return found
}

func overloaded() *wire.Error {
	return wire.Overloadedf(
		"the archive is at its limit for queries in progress, or for yours: wait for some to finish and ask again")
}
