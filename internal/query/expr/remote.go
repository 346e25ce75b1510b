package expr

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has a replica evaluate a part of an expression, for a batch of machines at a time. The operators are those of the
// asked node. A batch's points stay in the processor's cache, and only what the part ends in is kept.

// remote is a replica's share of a part.
type remote struct {
	order
	parsed parser.Expr
	team   *points.Team
	// lacking is nil unless holes are ignored.
	lacking points.Steps
	rows    atomic.Int64

	mu sync.Mutex
	// idle has the runners that have no batch.
	idle []*runner
}

// NewProgram is for [query.Config.Programs].
func NewProgram(ctx context.Context, text []byte, team *points.Team) (points.Program, error) {
	r := &remote{team: team}
	err := json.Unmarshal(text, &r.order)
	if err != nil {
		return nil, err
	}
	r.parsed, err = Parse(ctx, r.Text)
	if wire.HasCode(err, wire.CodeInvalid) || err == nil && len(parser.ExtractSelectors(r.parsed)) != len(r.HasSeries) || len(r.Stands) != len(r.HasSeries) {
		return nil, query.NotInParts("its text is refused") // the labels that Lacuna adds may have made it too long
	}
	if r.Observed {
		r.lacking = make(points.Steps, r.At.Count)
	}
	return r, err
}

// runner evaluates one batch after another.
type runner struct {
	*remote
	*compiler
	root node
	// groups has the halves so far, by their rows' keys, and spelled counts the points that those keep.
	groups  map[string]*bounds.Halves
	spelled int
	sieve   *sieve
	// paidHalves is the memory that is on the account for the groups.
	paidHalves int64
	key, data  []byte
}

func (r *remote) newRunner() (*runner, error) {
	e := (&Engine{}).newEvaluation(context.Background(), Request{
		Expr: r.parsed, At: r.Whole, End: r.End, Ties: r.Ties, Lookback: r.Lookback, MustMatch: r.MustMatch, OpenLabels: r.OpenLabels,
	})
	e.team, e.lacking = r.team, r.lacking
	c := e.newCompiler()
	c.inPart = true
	if r.Observed {
		c.holes = ignoreHoles
	}
	for i, matchers := range parser.ExtractSelectors(r.parsed) {
		s := NewSelector(matchers)
		s.toldOfSeries = r.HasSeries[i]
		c.selectors[matchers[0]] = &compiledSelector{Selector: s, stands: r.Stands[i]}
	}
	c.pruneTo(r.parsed, pruning{r.Pruned, r.Needed, r.Repeats})
	whole := wholeScope
	whole.tied, whole.regrouped = r.Tied, r.Regrouped
	root := c.columns(r.parsed, whole)
	for _, l := range c.leaves {
		if l.plan != nil {
			e.plans = append(e.plans, l.plan)
		}
	}
	if c.err == nil && len(e.plans) != len(r.team.Questions) {
		return nil, query.NotInParts("a node finds other selectors in it")
	}
	return &runner{remote: r, compiler: c, root: root, groups: map[string]*bounds.Halves{}, sieve: newSieve(r.Ending, r.At.Count)}, c.err
}

func (r *remote) takeRunner() (*runner, error) {
	r.mu.Lock()
	n := len(r.idle) - 1
	if n < 0 {
		r.mu.Unlock()
		return r.newRunner()
	}
	defer r.mu.Unlock()
	own := r.idle[n]
	r.idle = r.idle[:n]
	return own, nil
}

// arena is the room that a batch has for series without the garbage collector.
type arena struct {
	points  slab[bounds.Point]
	floats  slab[float64]
	columns slab[bounds.Column]
}

var arenas = sync.Pool{New: func() any { return new(arena) }}

// reset frees all its room for the next batch.
func (a *arena) reset() {
	a.points.reset(1 << 16)
	a.floats.reset(3 << 18)
	clear(a.columns.all[:min(a.columns.asked, len(a.columns.all))])
	a.columns.reset(1 << 12)
}

// slab hands out memory. It grows to what a batch has asked of it, since the collector empties the pool of arenas, and most batches need little.
type slab[T any] struct {
	all   []T
	asked int
}

// take returns memory for so many items, which may hold anything. It returns nil once the slab is used up.
func (s *slab[T]) take(n int) []T {
	s.asked += n
	if s.asked > len(s.all) {
		return nil
	}
	return s.all[s.asked-n : s.asked : s.asked]
}

func (s *slab[T]) reset(most int) {
	if s.asked > len(s.all) && len(s.all) < most {
		s.all = make([]T, min(2*s.asked, most))
	}
	s.asked = 0
}

// Run implements [points.Program].
func (r *remote) Run(ctx context.Context, out []byte, ask points.Asker) ([]byte, error) {
	own, err := r.takeRunner()
	if err != nil {
		return nil, err
	}
	room := arenas.Get().(*arena)
	defer arenas.Put(room)
	room.reset()
	own.ctx, own.batch, own.arena, own.held = ctx, ask, room, 0
	v, err := own.root(r.At)
	clear(own.shared)
	switch {
	case errors.Is(err, errOverflow):
		return nil, query.NotInParts(err.Error())
	case err != nil:
		return nil, err
	case r.Ending.Aggregator != "":
		out, err = own.addHalves(out, v)
	default:
		out, err = own.appendSeries(out, v)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.idle = append(r.idle, own)
	return out, err
}

func (r *runner) appendSeries(out []byte, v vector) ([]byte, error) {
	if r.sieve != nil {
		v = r.sift(r.sieve, v)
	}
	for i := range v {
		r.key, r.data = points.AppendKey(r.key[:0], v[i].Labels, v[i].open()), v[i].append(r.data[:0])
		out = points.AppendRow(out, r.key, r.data)
	}
	if r.sieve != nil { // the asked node sifts them again
		return out, nil
	}
	return out, r.checkRows(r.rows.Add(int64(len(v))))
}

// A runner sends its groups once they have so many halves, or keep so many points.
const mostHalves, mostSpelled = 1 << 16, 1 << 19

// halfBytes is for a step of some halves that is uncertain, and spelledBytes for a point in a list that may have doubled.
const halfBytes, spelledBytes = 700, 24

func (r *runner) addHalves(out []byte, v vector) ([]byte, error) {
	how, by, steps := r.Ending.Aggregator, grouping{r.Ending.By.Listed, r.Ending.By.AllBut}, r.At.Count
	groups, _ := by.split(v)
	for _, group := range groups {
		if len(r.groups) >= max(mostHalves/steps, 16) || r.spelled >= mostSpelled {
			out = r.appendHalves(out)
		}
		head := by.head(group)
		r.key = points.AppendKey(r.key[:0], head.Labels, head.open())
		halves := r.groups[string(r.key)]
		if how.Spells() {
			r.spelled += len(group) * steps
		}
		err := r.pay(int64(len(r.groups)+1)*int64(steps)*halfBytes + spelledBytes*int64(r.spelled))
		if err != nil {
			return nil, err
		}
		if halves == nil {
			halves = takeHalves()
			halves.Reset(how, steps)
			r.groups[string(r.key)] = halves
		}
		for i := range group {
			group[i].addTo(halves, 0)
		}
	}
	return out, nil
}

func (r *runner) pay(bytes int64) error {
	if bytes <= r.paidHalves {
		return nil
	}
	more := bytes - r.paidHalves
	r.paidHalves = bytes
	return r.team.Memory.TryGrow(more)
}

// appendHalves appends a row for each group, and forgets them.
func (r *runner) appendHalves(out []byte) []byte {
	for key, halves := range r.groups {
		r.data = halves.Append(r.data[:0])
		releaseHalves(halves)
		out = points.AppendRow(out, []byte(key), r.data)
	}
	clear(r.groups)
	r.spelled = 0
	return out
}

// Finish implements [points.Program].
func (r *remote) Finish(out []byte) ([]byte, error) {
	first := r.idle[0]
	for _, other := range r.idle[1:] {
		first.join(other)
	}
	out = first.appendHalves(out)
	var found remarks
	found.Warnings, found.Labelled = first.Warnings, first.labelled
	if r.MustMatch {
		found.Found = first.found
	}
	if r.lacking.HasAny(0, len(r.lacking)) {
		found.Lacking = r.lacking.Append(nil)
	}
	if len(found.Warnings)+len(found.Found)+len(found.Labelled)+len(found.Lacking) == 0 {
		return out, nil
	}
	text, err := json.Marshal(found)
	return points.AppendRow(out, []byte(points.NotesKey), text), err
}

// join takes over what another runner has gathered.
func (r *runner) join(other *runner) {
	for key, halves := range other.groups {
		own := r.groups[key]
		if own == nil {
			r.groups[key] = halves
		} else {
			own.Join(halves)
			releaseHalves(halves)
		}
	}
	for _, warning := range other.Warnings {
		note(&r.Warnings, warning)
	}
	addFlags(r.found, other.found)
	addFlags(r.labelled, other.labelled)
}

// append appends all of a series but its labels.
func (s *Series) append(b []byte) []byte {
	b = codec.AppendSized(b, []byte(s.passing))
	if s.column != nil {
		b = s.column.Append(b)
	}
	b = bounds.AppendPoints(b, s.Points)
	if !s.isUnseen() {
		return b
	}
	for step := range s.eachPresent {
		b = bounds.AppendFloat(b, s.unseen.most[step])
	}
	for key, ruledOut := range s.unseen.besides {
		b = appendRuns(codec.AppendSized(b, []byte(key)), ruledOut)
	}
	return b
}

// receive undoes [Series.append], for a series that has its labels and absent points.
func (s *Series) receive(data []byte) error {
	in := codec.Reader{B: data}
	s.passing = Variant(in.Sized())
	if s.column != nil {
		s.column.Read(&in)
	}
	bounds.ReadPoints(&in, s.Points)
	if !s.isUnseen() {
		return in.Err()
	}
	for step := range s.eachPresent {
		s.unseen.most[step] = bounds.ReadFloat(&in)
	}
	s.unseen.besides = map[string][]bool{}
	for len(in.B) > 0 {
		key := string(in.Sized())
		s.unseen.besides[key] = readRuns(&in, s.steps())
	}
	return in.Err()
}

// appendRuns appends the lengths of the runs of some flags, of which the first is false.
func appendRuns(b []byte, flags []bool) []byte {
	for flag := false; len(flags) > 0; flag = !flag {
		n := 0
		for n < len(flags) && flags[n] == flag {
			n++
		}
		b, flags = binary.AppendUvarint(b, uint64(n)), flags[n:]
	}
	return b
}

func readRuns(in *codec.Reader, length int) []bool {
	flags := make([]bool, 0, length)
	for flag := false; len(flags) < length && in.Err() == nil; flag = !flag {
		for range in.Int(length - len(flags)) {
			flags = append(flags, flag)
		}
	}
	return flags
}

// taker gathers the rows of a leaf on a replica.
type taker struct {
	*evaluation
	steps int
	taken vector
	// tallies has the tallies of each series that is a group, and places the index of each such by its row's key.
	tallies []*bounds.Tallies
	places  map[string]int
}

// add adds a series without points.
func (t *taker) add(row points.Row) (*Series, error) {
	err := cmp.Or(t.reserve(len(t.taken), 1, t.steps), t.holdMore(row.KeyBytes()))
	if err != nil {
		return nil, err
	}
	set, open := row.Labels(&t.builder)
	t.taken = append(t.taken, Series{Labels: set})
	s := &t.taken[len(t.taken)-1]
	if !open.IsEmpty() {
		s.unseen = opening(open, make([]float64, t.steps))
	}
	return s, nil
}

// TakeListed implements [points.Taker].
func (t *taker) TakeListed(row points.Row, given *bounds.Column) error {
	s, err := t.add(row)
	if err == nil {
		s.column = t.newColumn(t.steps)
		s.column.Copy(given)
	}
	return err
}

// TakeUnseen implements [points.Taker].
func (t *taker) TakeUnseen(row points.Row, given []bounds.Point, most func(int) float64) error {
	s, err := t.add(row)
	if err != nil {
		return err
	}
	s.column = t.newColumn(t.steps)
	s.column.SetPoints(given)
	for step := range s.eachPresent {
		if s.isUnseen() {
			s.unseen.most[step] = most(step)
		}
	}
	return nil
}

// TakeTallies implements [points.Taker].
func (t *taker) TakeTallies(row points.Row, tallies *bounds.Tallies) error {
	place, found := t.places[string(row.Key())]
	if found {
		t.tallies[place].Join(tallies)
		tallies.Release()
		return nil
	}
	if t.places == nil {
		t.places = map[string]int{}
	}
	t.places[string(row.Key())], t.tallies = len(t.taken), append(t.tallies, tallies)
	_, err := t.add(row)
	return err
}
