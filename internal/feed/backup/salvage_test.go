package backup

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

func hides(s *client.SourceReadings, t int64) bool {
	return slices.ContainsFunc(s.Gaps, func(g client.Gap) bool { return g.From <= t && t < g.To }) ||
		slices.ContainsFunc(s.Tails, func(h client.Tail) bool { return h.From <= t && (h.To == 0 || t < h.To) })
}

func hasReading(s *client.SourceReadings, t int64) bool {
	return slices.ContainsFunc(s.Runs, func(run client.StoredRun) bool { return slices.Contains(run.Times, t) })
}

// A random source is cut into stretches. Some lose their readings, as a day does, and some their holes too, as a month does.
func TestLostObjectsLeaveExactHoles(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 2))
		slots := 1 + random.Int64N(24)
		original := randomHistory(random, "n1", slots)
		l := life{period: period, begin: t0, end: []int64{model.Forever, t0 + slots*period}[random.IntN(2)]}
		kept := []int64{0, t0 + random.Int64N(slots)*period}[random.IntN(2)]
		want := view(&original, l, kept)
		var timeline model.Timeline
		for _, f := range factsOf(&original) {
			timeline.Add(&f, func(model.Fact, model.Span) {})
		}

		var w facts
		var lostTime []model.Span
		c := cutter{name: sourceName{machine: "n1"}, life: l, horizon: kept, salvager: newSalvager(period)}
		add := func(holes []model.Hole, runs []client.StoredRun, lost []model.Span) {
			if p, found := c.next(holes, runs, lost); found {
				w.addPiece("load", p.SourceReadings, l, p.from(l, kept), p.continues)
			}
			lostTime = append(lostTime, lost...)
		}
		holes, length, losesMonths := timeline.Stretch(nil, kept, model.Forever), period/2+random.Int64N(5*period), seed%2 == 0
		for from := t0 - length; from <= t0+slots*period; from += length {
			span := model.Span{From: from, To: from + length}
			n := endingAfter(holes, span.To)
			runs, _ := runsWithin(want.Runs, []model.Span{span})
			switch dice := random.IntN(4); {
			case dice == 0 && losesMonths:
				add(nil, nil, []model.Span{{To: span.To}})
			case dice == 1:
				add(holes[:n], nil, []model.Span{span})
			default:
				add(holes[:n], runs, nil)
			}
			holes = holes[n:]
		}
		add(holes, nil, nil)

		restored := client.Write{Runs: w.runs}
		for _, p := range w.pauses {
			restored.Marks = append(restored.Marks, p.Mark)
		}
		got := view(&restored, l, kept)
		for slot := max(t0, kept); slot < t0+slots*period; slot += period {
			whole := model.Span{From: slot, To: slot + period}
			had, _ := runsWithin(want.Runs, []model.Span{whole})
			has, _ := runsWithin(got.Runs, []model.Span{whole})
			isUnknown := hides(want, slot) || len(had) > len(has)
			isSpared := !slices.ContainsFunc(lostTime, func(lost model.Span) bool { return lost.To > slot })
			if isUnknown && !hides(got, slot) || isSpared && (hides(got, slot) != hides(want, slot) || len(had) != len(has)) {
				t.Fatalf("seed %d, slot %d, after losing %v:\ngot  %+v\nwant %+v", seed, (slot-t0)/period, lostTime, got, want)
			}
		}
		if kept > 0 { // an epoch may stand in at the edge
			continue
		}
		if both := (client.Write{Runs: original.Runs, Marks: slices.Concat(restored.Marks, original.Marks)}); !reflect.DeepEqual(view(&both, l, 0), want) {
			t.Fatalf("seed %d: the marks %+v say more than the source did: %+v", seed, restored.Marks, want)
		}
		for _, mark := range factsOf(&client.Write{Marks: restored.Marks}) {
			for _, f := range factsOf(&client.Write{Runs: original.Runs}) {
				if model.Rivals(&mark, &f) {
					t.Fatalf("seed %d: %+v conflicts with %+v", seed, mark, f)
				}
			}
		}
		if !losesMonths && !reflect.DeepEqual(got.Tails, want.Tails) {
			t.Fatalf("seed %d: lost days left tails, and not gaps:\ngot  %+v\nwant %+v", seed, got.Tails, want.Tails)
		}
	}
}

// flipSome flips a bit in some of the objects whose names pass a test, and returns those.
func (m *memory) flipSome(random *rand.Rand, n int, passes func(name string) bool) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !passes(name) })
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names[:n] {
		m.objects[name] = slices.Clone(m.objects[name])
		m.objects[name][random.IntN(len(m.objects[name]))] ^= 1 << random.IntN(8)
	}
	return names[:n]
}

func (m *memory) isDay(name string) bool {
	return strings.HasPrefix(name, dataFolder) && !strings.HasSuffix(name, twinSuffix) && m.objects[name+twinSuffix] == nil
}

func TestARestoreTakesEverySoundObject(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, sound, random := inMemory(t), newMemory(), rand.New(rand.NewPCG(11, 12))
		s.writeAll(s.slowHistories(random))
		night := s.night(sound)
		whole := inMemory(t).restoreNight(sound, night)
		opened, err := Shelf{sound}.open(t.Context(), night)
		check(t, err)

		m := sound.clone()
		lost := m.flipSome(random, 40, m.isDay)
		for _, g := range opened.groups { // in both copies
			name := g.Months[1+random.IntN(len(g.Months)-1)].Name
			m.flipSome(random, 2, func(other string) bool { return withoutTwinSuffix(other) == name })
			lost = append(lost, name)
		}
		m.flipSome(random, 5, func(name string) bool {
			return !strings.HasPrefix(name, dataFolder) && !strings.HasSuffix(name, twinSuffix)
		})
		all, err := Shelf{m}.Nights(t.Context())
		check(t, err)
		night, err = all.Pick("")
		check(t, err)
		fresh := inMemory(t)
		restored, err := Options{}.RestoreNight(t.Context(), fresh.Client, Shelf{m}, night, quietly)
		check(t, err)
		named, err := Shelf{m}.Verifier().Lost(t.Context(), night)
		if check(t, err); !reflect.DeepEqual(restored.Lost, named) || !slices.Contains(lost, named[0].Object) {
			t.Errorf("the restore lists %v, and the night has lost %v", restored.Lost, named)
		}

		// Readings are of streams, and scrapes of targets. Each is restored if the objects that lead to it are sound.
		var readable int64
		for _, g := range opened.groups {
			for _, r := range g.Months {
				month, err := getJSON[month](t.Context(), Shelf{m}, r.ref)
				if isDamage(err) {
					continue
				}
				for _, d := range month.Days {
					if !slices.Contains(lost, d.Name) && d.Scrapes == (g.Metric == nodeTarget) {
						readable += month.readingsOf(d.Day)
					}
				}
			}
		}
		if restored.Saved != readable || readable == night.Readings {
			t.Errorf("%d of %d readings are restored, and %d are sound", restored.Saved, night.Readings, readable)
		}
		vouch(t, fresh.Client)
		for _, metric := range []string{"load", nodeTarget} {
			got := fresh.sourcesOf(metric, 0)
			for i, source := range whole.sourcesOf(metric, 0) {
				for _, run := range source.Runs {
					for _, at := range run.Times {
						if hasReading(&got[i], at) == hides(&got[i], at) {
							t.Fatalf("the reading of %s of %s at %d is neither restored nor in a hole: %+v", metric, source.Machine, at, got[i])
						}
					}
				}
			}
		}
		fresh.restoreNight(sound, night).expectState(0, whole.state(0))
	})
}

func TestNightsMendFlippedBitsInRandomObjects(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m, random := inMemory(t), newMemory(), rand.New(rand.NewPCG(13, 14))
		s.writeAll(s.slowHistories(random))
		first := s.night(m)
		m.flipSome(random, 20, m.isDay)
		m.flipSome(random, 6, func(name string) bool { return !m.isDay(name) && strings.HasPrefix(name, dataFolder) })
		var night Night
		for range 3 { // the turn of all six months
			night = s.night(m)
		}
		lost, err := Shelf{m}.Verifier().Lost(t.Context(), night)
		check(t, err)
		worn, err := Shelf{m}.Worn(t.Context(), []Night{night})
		if check(t, err); len(lost)+len(worn) > 0 {
			t.Fatalf("the last night has lost %v, and a copy of %v", lost, worn)
		}
		if lost, err := (Shelf{m}).Verifier().Lost(t.Context(), first); err != nil || len(lost) > 0 {
			t.Errorf("the first night has lost %v: %v", lost, err)
		}
		expectNoWaste(t, m)
		inMemory(t).restoreNight(m, night).expectState(0, inMemory(t).restore(backUp(t, s.Client)).state(0))
	})
}
