package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	scrapes "github.com/lacuna-archive/lacuna/model/scrape"
)

// load is the metric of histories. No other machine has it.
const load = "load"

// At scrapedSite, the load is one series of a target, beside others that no question matches.
const scrapedSite, loadTarget = "t1", client.TargetPrefix + "load"

// history is a site's readings around an earlier midnight, which the operator sends in any cuts and any order.
// So the harness knows of each reading whether it is stored.
type history struct {
	pace
	site     string
	span     model.Span
	midnight int64
	lanes    []*lane

	questions []client.Query
	// answers has the first to each question since the facts or the declarations last changed.
	answers map[string]*client.Answer
}

// pace is how a producer reads. Each reading comes up to jitter later than it is due.
type pace struct{ period, every, jitter, hold, interval int64 }

var paces = map[string]pace{
	"plain":   {period: 30_000, every: 30_000, jitter: 100, hold: 30_000},
	"slow":    {period: 300_000, every: 300_000, hold: 600_000},
	"relayed": {period: 5000, every: 30_000, jitter: 300, hold: 45_000, interval: 30_000},
	"held":    {period: 30_000, every: 60_000, jitter: 2000, hold: 600_000, interval: 60_000},
	"odd":     {period: 1000, every: 7000, jitter: 20, hold: 10_000}, // it divides no hour
	"ragged":  {period: 5000, every: 40_000, jitter: 35_000, hold: 45_000},
	"brief":   {period: 10_000, every: 20_000, jitter: 50, hold: 10_000}, // the hold bridges no step
}

// valueKinds turn the steps of a lane's walk, from 1 to 60, into values.
var valueKinds = map[string]func(r *rand.Rand, lane int, walk float64) float64{
	"whole":  func(_ *rand.Rand, _ int, walk float64) float64 { return walk },
	"cents":  func(r *rand.Rand, _ int, walk float64) float64 { return (100*walk - float64(r.IntN(800))) / 100 },
	"floats": func(r *rand.Rand, _ int, walk float64) float64 { return walk + r.Float64() },
	"bytes":  func(r *rand.Rand, lane int, walk float64) float64 { return 4096 * (1e6*walk + float64(r.IntN(1+lane))) },
	"mixed": func(r *rand.Rand, lane int, walk float64) float64 {
		if lane%8 == 1 && r.IntN(300) == 0 {
			return []float64{math.Copysign(0, -1), 5e-324, 1e-200, 1 << 38, 1 << 53, 1e200}[r.IntN(6)]
		}
		return walk / []float64{1, 1, 3, 8}[lane%4]
	},
}

// lane is a machine of a history.
type lane struct {
	name, third string
	life        model.Span
	stream      client.Stream
	retracted   []client.Span
	readings    []reading
	// scrapes has one for each reading, if it is a target. A value of NaN is then a series that is absent.
	scrapes []scrapes.Scrape
}

func (l *lane) source() string {
	if l.scrapes != nil {
		return loadTarget
	}
	return load
}

// declared moves a target's limits into its profile.
func (l *lane) declared() client.Stream {
	s := l.stream
	if l.scrapes != nil {
		limits := client.Rule{Metric: load, Min: (*float64)(s.Min), Max: (*float64)(s.Max), MaxSeries: 2}
		s.Min, s.Max, s.Target = nil, nil, &client.Target{Profile: []client.Rule{limits, {Pattern: "io_.*"}}}
	}
	return s
}

// scrapeOf makes that of a reading.
func scrapeOf(b *scrapes.Builder, r reading) scrapes.Scrape {
	sample := func(metric, part string, value float64) scrapes.Sample {
		series, _ := scrapes.NewSeries(metric, scrapes.Label{Name: "part", Value: part}) // it is valid
		return scrapes.Sample{Series: series, Value: value}
	}
	samples := []scrapes.Sample{sample("io_total", fmt.Sprint(r.time/model.Hour), float64(r.seq)), sample(load, "other", float64(r.seq%7))}
	if !math.IsNaN(r.value) {
		samples = append(samples, sample(load, "own", r.value))
	}
	s, _ := b.Build(samples) // they differ
	return s
}

// makeTarget leaves its series out now and then.
func (l *lane) makeTarget(r *rand.Rand) {
	var builder scrapes.Builder
	absent := 0
	for i := range l.readings {
		if r.IntN(150) == 0 {
			absent = i + 1<<r.IntN(7)
		}
		if i < absent {
			l.readings[i].value = math.NaN()
		}
		l.scrapes = append(l.scrapes, scrapeOf(&builder, l.readings[i]))
	}
}

type reading struct {
	time, epoch, seq int64
	value            float64
	// A reading is unsure if it may have expired before its cluster was lost.
	sent, unsure bool
}

// historyReadings is about how many a history has, so a small site has a long one.
const historyReadings = 24_000

// beginHistory declares a site. Some of its machines start late, end early, lack a limit, or have no hold yet.
func (f *federation) beginHistory(site string, size int, p pace, kind string, daysAgo int) {
	h := &history{pace: p, site: site, midnight: midnight.UnixMilli() - int64(daysAgo)*model.Day, answers: map[string]*client.Answer{}}
	length := min(max(historyReadings/int64(size)*p.every, 2*model.Hour), 2*model.Day)
	h.span.From = model.Floor(h.midnight-length/4-f.random.Int64N(length/2), p.every)
	h.span.To = model.Floor(min(h.span.From+length, dawn), p.every)
	if f.histories[site] != nil || h.span.From < f.horizon() {
		return
	}
	uneven := f.random.IntN(2) == 0
	for i := range size {
		l := &lane{name: fmt.Sprint(site, "-", i), third: fmt.Sprint(i % 3), life: from(h.span.From)}
		l.stream = client.Stream{Period: client.Duration(p.period), Hold: client.Duration(p.hold), Interval: client.Duration(p.interval)}
		l.stream.Min = new(client.Float(-8))
		if kind != "bytes" && (kind != "mixed" || i%8 != 1) {
			l.stream.Max = new(client.Float(64))
		}
		switch {
		case uneven && i%7 == 2:
			l.stream.Hold = 0
		case uneven && i%7 == 5:
			l.life.From += model.Floor(f.random.Int64N((h.span.To-h.span.From)/3), p.every)
		case uneven && i%7 == 6:
			l.life.To = h.span.To - model.Floor(f.random.Int64N((h.span.To-h.span.From)/3), p.every)
		}
		h.drawReadings(f.random, l, i, valueKinds[kind])
		if site == scrapedSite && (!uneven || i%7 != 3) {
			l.makeTarget(f.random)
		} else if site == scrapedSite {
			l.stream.Summed = &client.Summed{Complete: true} // it is no sum, so it certainly lacks the series' label
		}
		h.lanes = append(h.lanes, l)
	}
	f.histories[site], h.questions = h, f.drawQuestionsOf(h)
	f.amend(h, h.lanes...)
	f.fill(h, oneOf(f.world, "most", "most", "most", "all", "early", "lanes"))
}

// drawReadings gives a lane pauses, and now and then a new epoch.
func (h *history) drawReadings(r *rand.Rand, l *lane, i int, valueOf func(*rand.Rand, int, float64) float64) {
	var epoch, seq int64
	walk, phase := 1+r.IntN(60), r.Int64N(h.every-h.jitter)
	for due := l.life.From; due < min(l.life.To, h.span.To); due += h.every {
		t := due + phase + r.Int64N(h.jitter+1)
		switch luck := r.IntN(1000); {
		case luck < 3:
			due += r.Int64N(30) * h.every
		case luck < 4 && seq > 0:
			epoch, seq = model.Floor(t, h.period), 0
		case luck < 20:
			walk = 1 + r.IntN(60)
		case luck < 300:
			walk = min(max(walk+r.IntN(5)-2, 1), 60)
		}
		seq++
		l.readings = append(l.readings, reading{time: t, epoch: epoch, seq: seq, value: valueOf(r, i, float64(walk))})
	}
}

// stretch draws some of a history's time. One in three crosses its midnight.
func (h *history) stretch(r *rand.Rand) model.Span {
	length := h.span.To - h.span.From
	middle := h.span.From + r.Int64N(length)
	if r.IntN(3) == 0 {
		middle = h.midnight
	}
	reach := h.every + length>>(3+r.IntN(6))
	return model.Span{From: middle - r.Int64N(reach), To: middle + 1 + r.Int64N(reach)}
}

// fill sends one cut of the readings. Some may be stored already.
func (f *federation) fill(h *history, cut string) {
	chosen := map[*lane][]int{}
	shared, one := h.stretch(f.random), oneOf(f.world, h.lanes...)
	for _, l := range h.lanes {
		own, picked := h.stretch(f.random), f.random.IntN(4) == 0
		for i, r := range l.readings {
			at := model.Span{From: r.time, To: r.time + 1}
			var wanted bool
			switch cut {
			case "all":
				wanted = !r.sent
			case "most":
				wanted = !picked || !touch(own, at)
			case "early":
				wanted = r.time < shared.To
			case "stretch":
				wanted = touch(shared, at)
			case "lanes":
				wanted = !picked
			case "lane":
				wanted = l == one
			case "specks":
				wanted = !r.sent && picked && f.random.IntN(8) == 0
			default:
				panic("no such cut: " + cut)
			}
			if wanted {
				chosen[l] = append(chosen[l], i)
			}
		}
	}
	f.deliver(h, chosen)
}

// deliver sends some readings until they are saved, but none that may have expired.
func (f *federation) deliver(h *history, chosen map[*lane][]int) {
	f.record(func() {
		var w client.Write
		for _, l := range h.lanes {
			l.addTo(&w, slices.DeleteFunc(chosen[l], func(i int) bool { return l.readings[i].time < f.horizon() }))
		}
		if len(w.Runs) == 0 {
			return
		}
		f.eventually(settleWithin, func(ctx context.Context) error {
			result, err := f.admin.Write(ctx, &w)
			if err = errors.Join(err, result.Err()); err != nil {
				f.healNodes()
			}
			return err
		})
	})
	f.historyChanged(h)
}

// addTo writes some readings. The last of an epoch brings the mark that closes it.
func (l *lane) addTo(w *client.Write, chosen []int) {
	for n, i := range chosen {
		r := &l.readings[i]
		if n == 0 || chosen[n-1] != i-1 || r.seq == 1 {
			w.Runs = append(w.Runs, client.Run{Machine: l.name, Metric: l.source(), Epoch: r.epoch, Seq: r.seq})
		}
		run := &w.Runs[len(w.Runs)-1]
		run.Times, r.sent = append(run.Times, r.time), true
		if l.scrapes != nil {
			run.Scrapes = append(run.Scrapes, l.scrapes[i])
		} else {
			run.Values = append(run.Values, r.value)
		}
		if i+1 < len(l.readings) && l.readings[i+1].seq == 1 {
			w.Marks = append(w.Marks, client.Mark{Machine: l.name, Metric: l.source(), Epoch: r.epoch, Seq: r.seq, Through: l.readings[i+1].epoch})
		}
	}
}

// amend declares some lanes as they are by then, unless they may have expired.
func (f *federation) amend(h *history, lanes ...*lane) {
	f.record(func() {
		var d client.Declaration
		for _, l := range lanes {
			m := client.Machine{
				Name: l.name, Site: h.site, Labels: map[string]string{"third": l.third}, Start: &l.life.From,
				Streams: map[string]client.Stream{l.source(): l.declared()}, Retracted: map[string][]client.Span{l.source(): l.retracted},
			}
			if l.life.To != model.MaxTime {
				m.End = &l.life.To
			}
			if l.life.To > f.horizon() {
				d.Machines = append(d.Machines, m)
			}
		}
		if len(d.Machines) > 0 {
			f.apply(d)
		}
	})
}

// redeclare changes, within their terms, what the figures in day files may rest on.
func (f *federation) redeclare(h *history, what string) {
	lanes := h.lanes
	switch what {
	case "limits":
		for _, l := range lanes {
			lower, higher := f.random.IntN(2)*16, 0
			if l.stream.Max != nil {
				higher = f.random.IntN(2) * 100
			}
			if l.life.To <= f.horizon() { // it is not declared again
				continue
			}
			*l.stream.Min -= client.Float(lower)
			if l.stream.Max != nil {
				*l.stream.Max += client.Float(higher)
			}
		}
	case "holds":
		for _, l := range lanes {
			l.stream.Hold = client.Duration(h.hold)
		}
	case "retraction":
		l := oneOf(f.world, lanes...)
		span := h.stretch(f.random).Intersect(h.span).Intersect(l.life)
		if span.Empty() || span.From < f.horizon() {
			return
		}
		l.retracted = append(l.retracted, client.Span{From: model.Floor(span.From, h.period), To: model.Ceil(span.To, h.period)})
		lanes = []*lane{l}
	}
	began := now()
	f.amend(h, lanes...)
	if what == "retraction" {
		f.record(func() { h.forgetIDs(began) })
	}
	f.historyChanged(h)
}

// breakLimit sends one late reading that is greater than its stream allows.
func (f *federation) breakLimit(h *history) {
	for _, n := range f.random.Perm(len(h.lanes)) {
		l := h.lanes[n]
		i := slices.IndexFunc(l.readings, func(r reading) bool { return !r.sent && r.time >= f.horizon() })
		if i >= 0 && l.stream.Max != nil {
			l.readings[i].value = float64(*l.stream.Max) + 30
			if l.scrapes != nil {
				l.scrapes[i] = scrapeOf(new(scrapes.Builder), l.readings[i])
			}
			f.deliver(h, map[*lane][]int{l: {i}})
			return
		}
	}
}
