package backup

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// being is what a machine really did. Its label "id" is its own, although its name may be given again.
type being struct {
	client.Machine
	id    string
	start int
	seq   int64
	// ended is the day from which it is retired, or 0.
	ended int
	// places has its site and rack for each day on which it ran, and saved the days whose readings reached the archive.
	places map[int]string
	saved  map[int]bool
}

func (b *being) value() float64 { return float64(1 + len(b.id)%3 + b.start) }

// world lets random machines begin, move, lose readings, retire and come back, a day at a time.
type world struct {
	*rand.Rand
	beings []*being
	// backedUp has the days of each being that some backup holds.
	backedUp map[string]map[int]bool
	covered  [31]bool
}

func (w *world) live(s story, today, horizon int) {
	var d []client.Machine
	var facts client.Write
	for range w.IntN(3) {
		b := &being{id: fmt.Sprint("b", len(w.beings)), start: today, places: map[int]string{}, saved: map[int]bool{}}
		b.Machine = hourly(b.id, "ayr", new(day(today)), 64)
		if i := slices.IndexFunc(w.beings, func(o *being) bool { return o.Name != "" && o.ended > 0 && o.ended+1 < horizon }); i >= 0 {
			b.Name, w.beings[i].Name = w.beings[i].Name, ""
		}
		b.Term, b.Labels = 1, map[string]string{"id": b.id, "rack": "1"}
		w.beings, d = append(w.beings, b), append(d, b.Machine)
	}
	for _, b := range w.beings {
		switch dice := w.IntN(12); {
		case b.start == today || b.ended > 0 && (dice > 0 || b.ended <= horizon):
		case dice < 3:
			b.Term, b.Since, b.ended = b.Term+1, new(day(today)), 0
			b.Site, b.Labels = []string{"ayr", "troon"}[w.IntN(2)], map[string]string{"id": b.id, "rack": fmt.Sprint(b.Term)}
			d = append(d, b.Machine)
		case dice == 3:
			b.ended, d = today, append(d, client.Machine{Name: b.Name, End: new(day(today))})
		}
		if b.ended > 0 {
			continue
		}
		if b.places[today] = b.Site + "/" + b.Labels["rack"]; w.IntN(6) > 0 {
			b.saved[today] = true
			facts.Runs = append(facts.Runs, client.Run{
				Machine: b.Name, Metric: "jobs", Seq: b.seq + 1, Time: day(today), Values: slices.Repeat([]float64{b.value()}, 24),
			})
		}
		b.seq += 24
	}
	if len(d) > 0 {
		s.declare(d...)
	}
	if len(facts.Runs) > 0 {
		write(s.T, s.Client, facts)
	}
}

// comeBack has some producers declare their machines in a new archive, with the terms that they remember.
func (w *world) comeBack(s story, today int) {
	for _, b := range w.beings {
		if b.ended > 0 || w.IntN(2) == 0 {
			continue
		}
		m := b.Machine
		if m.Start = new(day(today)); m.Term > 1 {
			m.Since = m.Start
		}
		s.declare(m)
		write(s.T, s.Client, client.Write{Runs: []client.Run{{Machine: b.Name, Metric: "jobs", Seq: 1, Time: day(today), Values: []float64{1}}}})
	}
}

// judge holds each day that an archive answers to the truth.
func (w *world) judge(s story, days int) {
	for n := range days {
		a, err := s.Query(s.Context(), client.Query{
			Metric: "jobs", Over: "avg", By: []string{"id", "site", "rack"}, From: day(n), To: day(n + 1),
		})
		if client.HasCode(err, client.CodeExpired) && !w.covered[n] {
			continue
		}
		check(s, err)
		truth, stored := map[string]float64{}, int64(0)
		for _, b := range w.beings {
			if place, ran := b.places[n]; ran {
				truth[b.id+"/"+place] = b.value()
			}
			if w.backedUp[b.id][n] {
				stored += 24
			}
		}
		for _, series := range a.Series {
			if math.IsNaN(series.Lower[0]) { // the group has no source on that day
				continue
			}
			id := series.Labels["id"]
			key := id + "/" + series.Labels["site"] + "/" + series.Labels["rack"]
			if want := truth[key]; series.Lower[0] > want || series.Upper[0] < want || w.backedUp[id][n] && series.Lower[0] != want {
				s.Errorf("day %d of %s is %v..%v, and was %v", n, key, series.Lower[0], series.Upper[0], want)
			}
			delete(truth, key)
		}
		if len(truth) > 0 || a.Stored != stored {
			s.Errorf("day %d lacks %v, and has %d readings of %d", n, truth, a.Stored, stored)
		}
	}
}

// An archive is backed up now and then as its days expire, and is lost. Its backups go into a new one, in any order and
// before or after the producers return. Then that is lost too, and the next gets its backup among the first ones.
func TestRandomRecoveriesTellTheTruth(t *testing.T) {
	const days = 24
	for _, seed := range []uint64{0, 3, 27, 30, 44} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, old := &world{Rand: rand.New(rand.NewPCG(seed, 7)), backedUp: map[string]map[int]bool{}}, newStory(t)
			var files [][]byte
			for today, horizon := 0, 0; today < days; today++ {
				w.live(old, today, horizon)
				if today < days-1 && w.IntN(5) > 0 {
					continue
				}
				if next := today - 1 - w.IntN(6); next > horizon {
					horizon = next
					old.expireBefore(horizon)
				}
				files = append(files, old.backUpOn(today+1))
				for n := horizon; n <= today; n++ {
					w.covered[n] = true
				}
				for _, b := range w.beings {
					if w.backedUp[b.id] == nil {
						w.backedUp[b.id] = map[int]bool{}
					}
					kept := maps.Clone(b.saved)
					maps.DeleteFunc(kept, func(n int, _ bool) bool { return n < horizon })
					maps.Copy(w.backedUp[b.id], kept)
				}
			}
			for generation := range 2 {
				fresh := newStory(t)
				if seed%2 == 1 {
					w.comeBack(fresh, days+1+generation)
				}
				for _, i := range append(w.Perm(len(files)), w.IntN(len(files))) {
					fresh.restore(files[i])
				}
				w.judge(fresh, days)
				files = append(files, rewrite(t, backUp(t, fresh.Client), func(h *Header) {
					h.Began = day(days+1+generation) + model.Hour
				}, nil))
			}
		})
	}
}
