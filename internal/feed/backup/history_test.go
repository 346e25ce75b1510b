package backup

import (
	"cmp"
	"math/rand/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	t0     = 1767225600000 // 2026-01-01
	period = 30000
)

// randomHistory returns what arrived of a source that lives for some slots, and
// pauses, marks time, loses its counter and loses facts at random.
func randomHistory(random *rand.Rand, machine string, slots int64) (w client.Write) {
	c := client.Counter{Machine: machine, Metric: "load", Period: period, Epoch: t0, Next: t0}
	taking, marking, restarting, arriving := random.Float64(), random.Float64(), random.Float64()/4, 0.3+random.Float64()
	for slot := range slots + 1 {
		t := t0 + slot*period
		if random.Float64() < marking*arriving {
			w.Marks = append(w.Marks, c.Mark(t))
		}
		if slot == slots {
			break
		}
		if random.Float64() < restarting {
			if c.Restart(t); random.IntN(3) == 0 {
				w.Marks = append(w.Marks, c.Mark(t))
			}
		}
		if random.Float64() < taking {
			if run, _ := c.Take(t+random.Int64N(period), random.NormFloat64()); random.Float64() < arriving {
				w.Runs = append(w.Runs, run)
			}
		}
	}
	return w
}

func factsOf(w *client.Write) (facts []model.Fact) {
	for _, r := range w.Runs {
		f := model.Fact{Kind: model.Run, Period: period, Epoch: r.Epoch, Seq: r.Seq, Time: r.Time, Step: period, Times: r.Times, Values: r.Values}
		if len(r.Times) > 0 {
			f.Time = r.Times[0]
		}
		facts = append(facts, f)
	}
	for _, m := range w.Marks {
		facts = append(facts, model.Fact{Kind: model.Mark, Period: period, Epoch: cmp.Or(m.Epoch, t0), Seq: m.Seq, Time: m.Through})
	}
	return facts
}

// view is what an archive that holds w returns from the time from on.
func view(w *client.Write, l life, from int64) *client.SourceReadings {
	s := &client.SourceReadings{Report: client.Report{Machine: "n1"}}
	var timeline model.Timeline
	for _, f := range factsOf(w) {
		timeline.Add(&f, func(model.Fact, model.Span) {})
		for i := range f.Len() {
			if f.At(i) >= from {
				s.Runs = append(s.Runs, client.StoredRun{Epoch: f.Epoch, Seq: f.Seq + int64(i), Times: []int64{f.At(i)}, Values: f.Values[i : i+1]})
			}
		}
	}
	for _, h := range timeline.Holes(nil, model.Span{From: l.begin, To: l.end}, model.Span{From: from, To: model.MaxTime}) {
		if h.IsTail() {
			s.Tails = append(s.Tails, client.Tail{From: h.From, To: h.To % model.Forever, Epoch: h.Epoch, Seq: h.Before})
		} else {
			s.Gaps = append(s.Gaps, client.Gap{Epoch: h.Epoch, First: h.Before + 1, Last: h.Before + h.Count, From: h.From, To: h.To})
		}
	}
	return s
}
