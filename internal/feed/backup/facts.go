package backup

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// runReadings is the most readings in a restored run.
const runReadings = 1 << 16

// life is what the inventory says of a source. Its times are slot boundaries.
type life struct {
	period, hold int64
	// begin is the earliest time that the source may have a reading, and end is Forever unless it is retired.
	begin, end int64
	// origin is the earliest epoch that it may have. In a later term that is before begin.
	origin int64
	// admitted is the time before which readings wait, if any do.
	admitted int64
	// term counts from 1. Since and seam are 0 in that one.
	term        int
	since, seam int64
	min, max    *client.Float
	target      *client.Target
}

func lifeOf(m *client.Machine, s client.Stream) (life, bool) {
	begin := cmp.Or(s.History, s.Start, m.Start)
	if s.Period <= 0 || begin == nil {
		return life{}, false
	}
	l := life{period: int64(s.Period), hold: int64(s.Hold), end: model.Forever, min: s.Min, max: s.Max, target: s.Target}
	l.origin = model.Floor(*begin, l.period)
	l.begin = l.origin
	if l.term = m.Term; m.Since != nil {
		l.since, l.seam = *m.Since, model.Ceil(m.SinceOf(s), l.period)
		l.begin = max(l.begin, l.seam)
	}
	if end := cmp.Or(s.End, m.End); end != nil {
		l.end = model.Ceil(*end, l.period)
	}
	return l, true
}

// isKeptAt tells whether a source can count from some horizon on.
func (l life) isKeptAt(horizon int64) bool { return l.end-l.period > horizon-max(l.hold, l.period) }

// livesOf returns the sources of a listing, which has every period and start.
func livesOf(machines []client.Machine) map[sourceName]life { return sourceLives(machines, true) }

// sourceLives is livesOf, with or without the time in which readings wait.
func sourceLives(machines []client.Machine, withWaiting bool) map[sourceName]life {
	lives, seen := map[sourceName]life{}, map[sourceName]bool{}
	for _, m := range machines {
		for metric, stream := range m.Streams {
			l, _ := lifeOf(&m, stream)
			anyTerm := sourceName{machine: m.Name, metric: metric}
			// Readings that wait make a tail of more time, which may have been closed. Every term lists those that
			// wait before the start, and they belong to the first.
			if withWaiting && stream.Waiting != nil && l.period > 0 &&
				(!seen[anyTerm] || *stream.Waiting >= *cmp.Or(stream.History, stream.Start, m.Start)) {
				from := model.Floor(*stream.Waiting, l.period)
				l.admitted = l.begin
				l.begin, l.origin, l.seam = min(l.begin, from), min(l.origin, from), min(l.seam, from)
			}
			lives[sourceName{m.Name, metric, m.Term}] = l
			seen[anyTerm] = true
		}
	}
	return lives
}

// expiredOutliers declares the values beyond a source's limits among its readings before from. The
// backup's inventory may not know of them yet, and they are not going to be written.
func expiredOutliers(s *client.SourceReadings, l life, from int64) (outliers client.Stream, found bool) {
	least, greatest := math.Inf(1), math.Inf(-1)
	for _, run := range s.Runs {
		expired, _ := slices.BinarySearch(run.Times, from)
		least, greatest = codec.Extremes(run.Values[:expired], least, greatest)
	}
	if l.min != nil && least < float64(*l.min) {
		outliers.Lowest, found = new(client.Float(least)), true
	}
	if l.max != nil && greatest > float64(*l.max) {
		outliers.Highest, found = new(client.Float(greatest)), true
	}
	return outliers, found
}

// anchor says that an epoch had taken seq readings before the slot boundary at.
type anchor struct{ epoch, seq, at int64 }

func (a anchor) mark(machine, metric string) client.Mark {
	return client.Mark{Machine: machine, Metric: metric, Epoch: a.epoch, Seq: a.seq, Through: a.at, Belief: wire.AnyHold}
}

// facts is what a restore is about to write.
type facts struct {
	runs   []client.Run
	pauses []pause
}

// stretch is a run or a hole, between two anchors.
type stretch struct {
	first, last anchor
	run         *client.StoredRun
	tail        bool
}

// isAnchor tells whether a tail is the empty one that gives the epoch and the count at the end of a term's first hole.
func isAnchor(t client.Tail) bool { return t.To != 0 && t.From == t.To }

// stretches lists a source's runs and holes that reach past from, in time order.
func stretches(s *client.SourceReadings, l life, from int64) []stretch {
	all := make([]stretch, 0, len(s.Runs)+len(s.Gaps)+len(s.Tails))
	for _, run := range s.Runs {
		skip, _ := slices.BinarySearch(run.Times, from)
		if n := len(run.Times); skip < n {
			all = append(all, stretch{
				first: anchor{run.Epoch, run.Seq + int64(skip) - 1, model.Floor(run.Times[skip], l.period)},
				last:  anchor{run.Epoch, run.Seq + int64(n) - 1, model.Floor(run.Times[n-1], l.period) + l.period},
				run:   &client.StoredRun{Epoch: run.Epoch, Seq: run.Seq + int64(skip), Times: run.Times[skip:], Values: run.Values[skip:]},
			})
		}
	}
	for _, g := range s.Gaps {
		if g.To > from {
			all = append(all, stretch{first: anchor{g.Epoch, g.First - 1, g.From}, last: anchor{g.Epoch, g.Last, g.To}})
		}
	}
	for _, t := range s.Tails {
		switch to := cmp.Or(t.To, model.Forever); {
		case to <= from:
		case isAnchor(t):
			all = append(all, stretch{first: anchor{t.Epoch, t.Seq, to}, last: anchor{t.Epoch, t.Seq, to}})
		default:
			// A tail ends where the next epoch begins, if the source lives that long.
			all = append(all, stretch{first: anchor{min(t.Epoch, t.From), t.Seq, t.From}, last: anchor{to, 0, to}, tail: true})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int {
		return cmp.Or(cmp.Compare(a.first.at, b.first.at), cmp.Compare(a.last.at, b.last.at))
	})
	return all
}

// lastExpired returns the latest anchor that a source's readings and holes fix at or before a slot boundary.
func lastExpired(s *client.SourceReadings, l life, edge int64) (last anchor, found bool) {
	for _, stretch := range stretches(s, l, 0) {
		if stretch.last.at <= edge {
			last, found = stretch.last, true
		}
	}
	return last, found
}

// add adds the runs and marks that give an empty source the same readings and holes as s, from the
// time from on. The archive does not return marks, but it returns the holes, and whatever lies
// between two stretches is a pause. So a mark is needed wherever a pause meets a hole or the end of an epoch.
func (w *facts) add(metric string, s *client.SourceReadings, l life, from int64) {
	if l.end <= max(from, l.begin) {
		return
	}
	// known is the latest anchor that the facts so far fix. If the source began before the edge, and
	// nothing tells its epoch there, an epoch that begins at the edge stands in for it.
	edge := model.Ceil(from, l.period)
	begin := max(l.begin, edge)
	known := anchor{begin, 0, begin}
	pauses := len(w.pauses)
	mark := func(a anchor) {
		p := pause{a.mark(s.Machine, metric), a.at}
		if a.seq == 0 {
			p.since = max(a.epoch, edge)
		} else if a.epoch == known.epoch && a.seq == known.seq {
			p.since = max(known.at, edge)
		}
		if a != known && a.at >= from {
			w.pauses = append(w.pauses, p)
		}
		known = a
	}

	kept := stretches(s, l, from)
	if (len(kept) == 0 || kept[0].first.at > edge) && (l.seam == 0 || l.seam < edge) {
		// The source pauses at the edge. Without a mark, its expired readings would be a gap that reaches in.
		if len(kept) > 0 && kept[0].first.epoch < begin {
			mark(anchor{kept[0].first.epoch, kept[0].first.seq, edge})
		} else if a, found := lastExpired(s, l, edge); found {
			mark(anchor{a.epoch, a.seq, edge})
		}
	}
	for i, next := range kept {
		if next.first.epoch > known.at {
			mark(anchor{known.epoch, known.seq, next.first.epoch})
		}
		// A tail from a seam may end at an anchor of an epoch that began in an earlier term.
		if i > 0 && kept[i-1].tail && next.first.epoch < l.seam && next.first.at > known.at {
			mark(anchor{next.first.epoch, next.first.seq, known.at})
		}

		if next.run == nil {
			// An epoch that took nothing is known by its mark alone.
			if next.tail && i > 0 && next.first == (anchor{known.epoch, 0, known.epoch}) {
				known = anchor{}
			}
			if mark(next.first); next.tail {
				known = next.last
			} else {
				mark(next.last)
			}
			continue
		}
		if last := len(w.pauses) - 1; last >= pauses && w.pauses[last].Mark == next.first.mark(s.Machine, metric) {
			w.pauses = w.pauses[:last] // the run says the same
		}
		w.addRun(s.Machine, metric, next.run)
		known = next.last
	}
	if known.at < l.end && l.end != model.Forever {
		mark(anchor{known.epoch, known.seq, l.end})
	}
}

// addDeath marks where a source fell silent for good, if that was in time which the archive keeps and the backup does not.
// It would otherwise seem silent from its start.
func (w *facts) addDeath(metric string, s *client.SourceReadings, l life, expired model.Span) {
	if n := len(s.Tails); n > 0 && len(s.Runs) == 0 {
		if t := s.Tails[n-1]; t.From > max(l.begin, expired.From) && t.From < expired.To && cmp.Or(t.To, model.Forever) >= l.end {
			w.pauses = append(w.pauses, pause{anchor{min(t.Epoch, t.From), t.Seq, t.From}.mark(s.Machine, metric), t.From})
		}
	}
}

func (w *facts) addRun(machine, metric string, run *client.StoredRun) {
	for i := 0; i < len(run.Values); i += runReadings {
		j := min(i+runReadings, len(run.Values))
		w.runs = append(w.runs, client.Run{
			Belief:  wire.AnyHold,
			Machine: machine, Metric: metric, Epoch: run.Epoch, Seq: run.Seq + int64(i),
			Times: slices.Clone(run.Times[i:j]), Values: slices.Clone(run.Values[i:j]),
		})
	}
}
