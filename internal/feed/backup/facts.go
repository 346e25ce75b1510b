package backup

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// runReadings is the most readings in a restored run.
const runReadings = 1 << 16

// life is what the inventory says of a source. Its times are slot boundaries.
type life struct {
	period int64
	// begin is the earliest time that the source may have a reading, and end is Forever unless it is retired.
	begin, end int64
	min, max   *client.Float
}

func lifeOf(m *client.Machine, s client.Stream) (life, bool) {
	begin := cmp.Or(s.History, s.Start, m.Start)
	if s.Period <= 0 || begin == nil {
		return life{}, false
	}
	l := life{period: int64(s.Period), end: model.Forever, min: s.Min, max: s.Max}
	l.begin = model.Floor(*begin, l.period)
	if m.End != nil {
		l.end = model.Ceil(*m.End, l.period)
	}
	return l, true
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

// stretch is a run or a hole, between two anchors.
type stretch struct {
	first, last anchor
	run         *client.StoredRun
	tail        bool
}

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
		if to := cmp.Or(t.To, model.Forever); to > from {
			// A tail ends where the next epoch begins, if the source lives that long.
			all = append(all, stretch{first: anchor{min(t.Epoch, t.From), t.Seq, t.From}, last: anchor{to, 0, to}, tail: true})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int { return cmp.Compare(a.first.at, b.first.at) })
	return all
}

// appendFacts adds to w the runs and marks that give an empty source the same
// readings and holes as s, from the time from on. The archive does not return
// marks, but it returns the holes, and whatever lies between two stretches is a
// pause. So a mark is needed wherever a pause meets a hole or the end of an epoch.
func appendFacts(w *client.Write, metric string, s *client.SourceReadings, l life, from int64) {
	if l.end <= max(from, l.begin) {
		return
	}
	// known is the latest anchor that the facts so far fix.
	begin := max(l.begin, model.Floor(from, l.period))
	known := anchor{begin, 0, begin}
	marks := len(w.Marks)
	mark := func(a anchor) {
		if a != known && a.at >= from {
			w.Marks = append(w.Marks, client.Mark{Machine: s.Machine, Metric: metric, Epoch: a.epoch, Seq: a.seq, Through: a.at})
		}
		known = a
	}

	for i, next := range stretches(s, l, from) {
		edge := model.Ceil(from, l.period)
		switch {
		case i == 0 && next.first.epoch < known.at && next.first.at > edge:
			// The epoch's earlier readings have expired. Without this, they would be a gap that reaches in.
			mark(anchor{next.first.epoch, next.first.seq, edge})
		case next.first.epoch > known.at:
			mark(anchor{known.epoch, known.seq, next.first.epoch})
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
		if last := len(w.Marks) - 1; last >= marks && (anchor{w.Marks[last].Epoch, w.Marks[last].Seq, w.Marks[last].Through}) == next.first {
			w.Marks = w.Marks[:last] // the run says the same
		}
		appendRun(w, s.Machine, metric, next.run)
		known = next.last
	}
	if known.at < l.end && l.end != model.Forever {
		mark(anchor{known.epoch, known.seq, l.end})
	}
}

func appendRun(w *client.Write, machine, metric string, run *client.StoredRun) {
	for i := 0; i < len(run.Values); i += runReadings {
		j := min(i+runReadings, len(run.Values))
		w.Runs = append(w.Runs, client.Run{
			Machine: machine, Metric: metric, Epoch: run.Epoch, Seq: run.Seq + int64(i),
			Times: slices.Clone(run.Times[i:j]), Values: slices.Clone(run.Values[i:j]),
		})
	}
}
