package expr

import (
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// vector is the value of a part of an expression. No two of its series have the same labels. Whoever
// gets one owns it, and may write the next result over it.
type vector []Series

const (
	pointBytes = int64(unsafe.Sizeof(bounds.Point{}))
	// seriesBytes is for a series with labels of the usual length, and its entries in maps.
	seriesBytes = 256
	// pointCost is the rough processor time of one operator for one point.
	pointCost = 15 * time.Nanosecond
	// pointsInTask is about a millisecond of work.
	pointsInTask = 1 << 16
	// tasksWanted is into how many tasks less work than that many full ones is cut, so that it does not wait for one core.
	tasksWanted = 8
)

func (v vector) exact() bool {
	return !slices.ContainsFunc(v, func(s Series) bool { return !s.Exact() })
}

func (v vector) bytes() (n int64) {
	for i := range v {
		n += max(seriesBytes, int64(v[i].Labels.ByteSize())) + pointBytes*int64(v[i].steps())
		if u := v[i].unseen; u != nil {
			n += 8*int64(len(u.most)) + seriesBytes*int64(1+len(u.besides))
		}
	}
	return n
}

// withoutAbsent drops the series that have no point.
func (v vector) withoutAbsent() vector {
	return slices.DeleteFunc(v, func(s Series) bool { return !s.hasPoint() })
}

// hold sets the memory that the evaluation has on its request's account.
func (e *evaluation) hold(bytes int64) error {
	var err error
	switch {
	case e.team != nil:
		err = e.payOnReplica(bytes)
	case bytes < e.held:
		memory.Shrink(e.ctx, e.held-bytes)
	default:
		err = memory.Grow(e.ctx, bytes-e.held)
	}
	if err == nil {
		e.held = bytes
	}
	return err
}

// payOnReplica does not wait for room. What one batch could never hold, the asked node may still cut by time.
func (e *evaluation) payOnReplica(bytes int64) error {
	if bytes <= e.paid {
		return nil
	}
	more := max(bytes-e.paid, e.paid/4)
	err := e.team.Memory.TryGrow(more)
	if wire.HasCode(err, wire.CodeTooLarge) {
		return query.NotInParts("some machines need too much memory")
	}
	if err == nil {
		e.paid += more
	}
	return err
}

// roomFor returns memory for some points, which may hold anything.
func (e *evaluation) roomFor(steps int) []bounds.Point {
	if e.arena != nil {
		room := e.arena.points.take(steps)
		if room != nil {
			return room
		}
	}
	return make([]bounds.Point, steps)
}

// absentPoints returns so many.
func (e *evaluation) absentPoints(steps int) []bounds.Point {
	room := e.roomFor(steps)
	if e.arena != nil {
		clear(room)
	}
	return room
}

// reserve makes room for more series of a vector that has some already.
func (e *evaluation) reserve(had, more, steps int) error {
	switch points := float64(had+more) * float64(steps); {
	case points <= maxPoints:
	case e.team != nil:
		return query.NotInParts("some machines have too many points")
	default:
		return errPoints(points)
	}
	return e.hold(e.held + int64(more)*(seriesBytes+pointBytes*int64(steps)))
}

// newVector returns series without labels, whose points are absent. Each has memory of its own, so that a
// filter frees what it drops.
func (e *evaluation) newVector(series, steps int) (vector, error) {
	if err := e.reserve(0, series, steps); err != nil {
		return nil, err
	}
	v := make(vector, series)
	return v, e.each(series, steps, func(i int) { v[i].Points = e.absentPoints(steps) })
}

// each calls do for n items of so many points.
func (e *evaluation) each(n, points int, do func(i int)) error {
	return e.inRuns(n, points, func(from, to int) error {
		for i := from; i < to; i++ {
			do(i)
		}
		return nil
	})
}

// inRuns works on n items of so many points, in the asker's share of the cores. do must not wait.
func (e *evaluation) inRuns(n, points int, do func(from, to int) error) error {
	if n*points <= pointsInTask/16 || e.team != nil {
		if err := e.ctx.Err(); err != nil {
			return err
		}
		return do(0, n)
	}
	length := max(1, min(pointsInTask, max(n*points/tasksWanted, pointsInTask/16))/points)
	return e.Archive.Run(e.ctx, sched.Job{
		Client: e.Asker, Cost: pointCost * time.Duration(n*points), Tasks: (n + length - 1) / length,
		Run: func(task int) error { return do(task*length, min(n, (task+1)*length)) },
	})
}

// update replaces each point that is not absent, as [bounds.Column.Map] does.
func (e *evaluation) update(v vector, steps int, quick bounds.Quick, scalars []*bounds.Column, f func(p bounds.Point, step int) bounds.Point) error {
	return e.each(len(v), steps, func(i int) {
		if quick != nil {
			e.pack(&v[i])
		}
		if v[i].column != nil {
			v[i].column.Map(quick, scalars, f)
		}
		for step := range v[i].Points {
			p := &v[i].Points[step]
			if p.Presence != bounds.Absent {
				*p = f(*p, step)
			}
		}
	})
}

// grouping says which labels tell groups apart: the named ones, or all but those and the metric's name.
type grouping struct {
	names   []string
	without bool
}

func newGrouping(names []string, without bool) grouping {
	if without {
		names = append(slices.Clone(names), NameLabel)
	}
	return grouping{slices.Compact(slices.Sorted(slices.Values(names))), without}
}

func (g grouping) key(buffer []byte, set labels.Labels) []byte {
	if g.without {
		return set.BytesWithoutLabels(buffer, g.names...)
	}
	return set.BytesWithLabels(buffer, g.names...)
}

func (g grouping) labels(set labels.Labels) labels.Labels {
	if g.without {
		return labels.NewBuilder(set).Del(g.names...).Labels()
	}
	return set.MatchLabels(true, g.names...)
}

// split returns the groups of a vector in the order of their first series, and where each key's is.
func (g grouping) split(v vector) (groups []vector, index map[string]int) {
	index = map[string]int{}
	var key []byte
	groupOf, sizes := make([]int, len(v)), make([]int, 0, len(v))
	for k, s := range v {
		key = g.keyOf(key, s)
		i, found := index[string(key)]
		if !found {
			i, sizes = len(sizes), append(sizes, 0)
			index[string(key)] = i
		}
		groupOf[k] = i
		sizes[i]++
	}
	groups, room := make([]vector, len(sizes)), make(vector, len(v))
	for i, size := range sizes {
		groups[i], room = room[:0:size], room[size:]
	}
	for k, i := range groupOf {
		groups[i] = append(groups[i], v[k])
	}
	return groups, index
}

// mayRepeatLabels tells whether two series may have the same labels.
func (v vector) mayRepeatLabels() bool {
	hashes := make([]uint64, len(v))
	for i := range v {
		hashes[i] = v[i].Labels.Hash()
	}
	slices.Sort(hashes)
	return len(slices.Compact(hashes)) < len(v)
}

// everyLabel tells all series apart.
var everyLabel = grouping{without: true}

// merged joins the series that have come to have the same labels. As in Prometheus, it is an error if two have a
// point at one instant. If they only possibly do, the bounds are for the cases without that error.
func (v vector) merged() (vector, error) {
	if !v.mayRepeatLabels() {
		return v, nil
	}
	groups, _ := everyLabel.split(v)
	v = v[:len(groups)]
	for i, group := range groups {
		v[i] = group[0]
		if len(group) > 1 && v[i].isUnseen() {
			v[i].unseen = &unseen{open: v[i].unseen.open, most: mostOf(group), besides: besidesAll(group)}
		}
		for _, other := range group[1:] {
			v[i].passAlso(other)
			if !v[i].takeIn(&other) {
				return nil, unanswerable("two series of a result have the labels %.200s at one instant: "+
					"keep a label that tells them apart, or match with group_left or group_right",
					other.Labels.String())
			}
		}
	}
	return v, nil
}

// takeIn adds the points of another series with the same labels. It fails if both certainly have one at a step.
func (s *Series) takeIn(other *Series) bool {
	for step := range other.steps() {
		if other.isAbsent(step) {
			continue
		}
		own, p := s.at(step), other.at(step)
		if own.Presence == bounds.Certain && p.Presence == bounds.Certain {
			return false
		}
		s.put(step, bounds.OneOf(own, p))
	}
	return true
}

// namingLabels say what a value means. Prometheus drops them together, and joins series without regard to them.
var namingLabels = []string{NameLabel, "__type__", "__unit__"}

func isNaming(label string) bool { return slices.Contains(namingLabels, label) }

// joiningBy returns the grouping of an operator between two vectors.
func joiningBy(m *parser.VectorMatching) grouping {
	if m.On {
		return newGrouping(m.MatchingLabels, false)
	}
	return newGrouping(slices.Concat(m.MatchingLabels, namingLabels), true)
}

// withoutNames drops the metric's name, as every operator does that changes what a value means.
func (v vector) withoutNames() (vector, error) {
	mixed := slices.ContainsFunc(v, func(s Series) bool {
		return slices.ContainsFunc(namingLabels, func(name string) bool { return s.Labels.Get(name) != v[0].Labels.Get(name) })
	})
	for i := range v {
		v[i].Labels = v[i].Labels.DropReserved(isNaming)
		if u := v[i].unseen; u != nil && u.open.Has(NameLabel) {
			v[i].unseen, mixed = opening(u.open.Without(namingLabels...), u.most), true
		} else if u != nil {
			if v[i].unseen = opening(u.open.Without(namingLabels...), u.most); v[i].isUnseen() {
				v[i].unseen.besides = u.besides
			}
			mixed = mixed || !v[i].isUnseen()
		}
	}
	if mixed {
		return v.merged()
	}
	return v, nil
}

// columnsAtOnce is how many instants of a group are gathered in one pass, so that each line of the cache is
// fetched once.
const columnsAtOnce = 4

// across is the points that the series of a group have at one instant. None is absent.
type across struct {
	points []bounds.Point
	// series has the index in the group of each point's series, in order.
	series []int
}

// eachColumn calls work for every group and instant. The points are copies.
func (e *evaluation) eachColumn(groups []vector, steps int, work func(group, step int, column *across)) error {
	blocks, series := (steps+columnsAtOnce-1)/columnsAtOnce, 0
	for _, group := range groups {
		series += len(group)
	}
	return e.inRuns(len(groups)*blocks, min(steps, columnsAtOnce)*(1+series/max(1, len(groups))), func(from, to int) error {
		var columns [columnsAtOnce]across
		for task := from; task < to; task++ {
			g, first := task/blocks, task%blocks*columnsAtOnce
			some := columns[:min(columnsAtOnce, steps-first)]
			for j := range some {
				some[j] = across{some[j].points[:0], some[j].series[:0]}
			}
			for i := range groups[g] {
				s := &groups[g][i]
				for j := range some {
					if !s.isAbsent(first + j) {
						c, n := &some[j], len(some[j].points)
						c.points, c.series = slices.Grow(c.points, 1)[:n+1], append(c.series, i)
						s.get(first+j, &c.points[n])
					}
				}
			}
			for j := range some {
				work(g, first+j, &some[j])
			}
		}
		return nil
	})
}

// reduce makes one series without labels of each group, from the points that are not absent.
func (e *evaluation) reduce(
	groups []vector, steps int, f func(step int, points []bounds.Point, crowds []bounds.Crowd) bounds.Point,
) (vector, error) {
	v, err := e.newVector(len(groups), steps)
	if err != nil {
		return nil, err
	}
	return v, e.eachColumn(groups, steps, func(group, step int, column *across) {
		points, crowds := groups[group].present(step, column)
		v[group].Points[step] = f(step, points, crowds)
	})
}

// present returns the listed points of a column, in its memory, and the unseen ones.
func (v vector) present(step int, column *across) (listed []bounds.Point, crowds []bounds.Crowd) {
	listed = slices.Clip(column.points)[:0]
	for k, i := range column.series {
		if v[i].isUnseen() {
			crowds = append(crowds, v[i].crowd(step))
		} else {
			listed = append(listed, column.points[k])
		}
	}
	return listed, crowds
}
