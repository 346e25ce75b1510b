package backup

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func inMemory(t *testing.T) story { return story{t, nodetest.StartInMemory(t, 3).Client()} }

func (s story) night(store objects.Store) Night {
	s.Helper()
	night, err := Copier{}.WriteNight(s.Context(), s.Client, Shelf{store}, quietly)
	check(s, err)
	return night
}

func (s story) restoreNight(store objects.Store, night Night) story {
	s.Helper()
	restored, err := Options{}.RestoreNight(s.Context(), s.Client, Shelf{store}, night, quietly)
	if err != nil || restored.Saved != night.Readings {
		s.Fatalf("restored %+v of %d readings: %v", restored, night.Readings, err)
	}
	vouch(s.T, s.Client)
	return s
}

// state returns the machines, and every source's facts from some time on.
func (s story) state(from int64) map[string]any {
	s.Helper()
	state, metrics := map[string]any{}, map[string]bool{}
	for _, m := range s.machines() {
		state[fmt.Sprint(m.Name, " ", m.Term)] = m
		for metric := range m.Streams {
			metrics[metric] = true
		}
	}
	for metric := range metrics {
		all, err := s.Readings(s.Context(), client.Selection{Metric: metric, From: from, To: client.MaxTime, Scrapes: wire.IsTarget(metric)})
		check(s, err)
		for _, source := range all.Sources {
			state[fmt.Sprint(metric, " of ", source.Machine, " ", source.Term)] = source
		}
	}
	return state
}

func (s story) expectState(from int64, want map[string]any) {
	s.Helper()
	got := s.state(from)
	for key := range want {
		if !reflect.DeepEqual(got[key], want[key]) || len(got) != len(want) {
			s.Fatalf("%s, of %d and not %d:\ngot  %+v\nwant %+v", key, len(got), len(want), got[key], want[key])
		}
	}
}

// slowHistories declares machines whose random histories take half a year, over seams and up to ends. It returns their
// facts in any order.
func (s story) slowHistories(random *rand.Rand) (facts []client.Write) {
	const slower, slow = 12_120, 12_120 * period // no day or month is a whole number of slots
	start := model.Floor(time.Now().UnixMilli(), slow) - slots*slow
	at := func(t int64) int64 { return start + (t-t0)*slower }
	target := scraped(0, "jobs").Streams[nodeTarget].Target
	var machines []client.Machine
	for i := range 40 {
		m := client.Machine{Name: fmt.Sprint("n", i), Term: 1, Site: fmt.Sprint("site", i%3), Start: &start}
		metric, stream := "load", client.Stream{Period: slow}
		if i%8 == 0 {
			metric, stream.Target = nodeTarget, target
		}
		m.Streams = map[string]client.Stream{metric: stream}
		machines = append(machines, m)
		if i%3 == 0 {
			machines = append(machines, client.Machine{Name: m.Name, Term: 2, Since: new(start + (1+random.Int64N(slots-1))*slow), Site: "troon"})
		}
		if i%5 == 0 {
			machines[len(machines)-1].End = new(start + slots*slow)
		}
		history := randomHistory(random, m.Name, slots)
		for _, run := range history.Runs {
			run.Metric, run.Epoch, run.Time, run.Belief = metric, at(run.Epoch), at(run.Time), wire.AnyHold
			if stream.Target != nil {
				one, err := client.NewScrape(client.Sample{Metric: "jobs", Value: client.Float(random.IntN(64))})
				check(s, err)
				run.Values, run.Scrapes = nil, client.Scrapes{one}
			}
			facts = append(facts, client.Write{Runs: []client.Run{run}})
		}
		for _, mark := range history.Marks {
			mark.Metric, mark.Epoch, mark.Through, mark.Belief = metric, at(mark.Epoch), at(mark.Through), wire.AnyHold
			facts = append(facts, client.Write{Marks: []client.Mark{mark}})
		}
	}
	s.declare(machines...)
	random.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

func (s story) writeAll(facts []client.Write) {
	s.Helper()
	var all client.Write
	for _, w := range facts {
		all.Runs, all.Marks = append(all.Runs, w.Runs...), append(all.Marks, w.Marks...)
	}
	write(s.T, s.Client, all)
}

// keepDays shortens the retention, and returns the horizon.
func (s story) keepDays(days int64) (horizon int64) {
	s.Helper()
	check(s, s.SetRetention(s.Context(), wire.RetentionChange{Retention: fmt.Sprint(days, "d"), Confirm: true}))
	waittest.Eventually(s.T, "the days expire", func() bool {
		cluster, err := s.CurrentCluster(s.Context())
		check(s, err)
		horizon = cluster.Horizon
		return horizon >= time.Now().UnixMilli()-(days+2)*model.Day
	})
	return horizon
}

func TestEachNightRestoresWhatAFileOfThatMomentDoes(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := inMemory(t), newMemory()
		facts := s.slowHistories(rand.New(rand.NewPCG(5, 6)))
		var checks []func()
		var horizon int64
		for _, change := range []func(){
			func() { s.writeAll(facts[:len(facts)/3]) },
			func() { s.writeAll(facts[len(facts)/3 : len(facts)-9]) },
			func() {
				s.writeAll(facts[len(facts)-9:])
				now := time.Now().UnixMilli()
				s.declare(client.Machine{Name: "n1", Retracted: map[string][]client.Span{"load": {{From: now - 90*model.Day, To: now - 70*model.Day}}}})
				s.declare(client.Machine{Name: "n2", Streams: map[string]client.Stream{"load": {Waiting: new(now - 300*model.Day)}}})
			},
			func() { horizon = s.keepDays(100) },
		} {
			change()
			from, night, file := horizon, s.night(m), backUp(t, s.Client)
			checks = append(checks, func() { inMemory(t).restoreNight(m, night).expectState(from, inMemory(t).restore(file).state(from)) })
		}
		for i, check := range checks {
			if i == len(checks)-1 {
				expectNoWaste(t, m)
			}
			check()
		}
	})
}

func TestANightCostsWhatHasChanged(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		const days, perDay = 3 * 365, 2880
		s, m, random := inMemory(t), newMemory(), rand.New(rand.NewPCG(7, 8))
		start := model.Floor(time.Now().UnixMilli(), model.Day) - days*model.Day
		take := func(machine, day, readings int64) client.Write {
			run := client.Run{Machine: fmt.Sprint("n", machine), Metric: "load", Seq: 1 + day*perDay, Time: start + day*model.Day}
			for range readings {
				run.Values = append(run.Values, float64(random.IntN(16)))
			}
			return client.Write{Runs: []client.Run{run}}
		}
		var past, today []client.Write
		for i := range int64(20) {
			s.declare(client.Machine{Name: fmt.Sprint("n", i), Site: "ayr", Start: &start, Streams: map[string]client.Stream{"load": {Period: period}}})
			for day := int64(0); day < days-1; day += 16 {
				past = append(past, take(i, day, 60))
			}
			past, today = append(past, take(i, days-2, perDay)), append(today, take(i, days-1, perDay))
		}
		s.writeAll(past)
		readings := s.night(m).Readings
		var night Night
		var horizon int64
		for _, step := range []struct {
			what            string
			do              func()
			readings, bytes int64
			calls           int64
		}{
			{"nothing", func() {}, 0, 600, 45},
			{"a day, at half a byte a reading", func() { s.writeAll(today) }, 20 * perDay, 20 * perDay * 6 / 10, 45},
			{"an expiry", func() { horizon = s.keepDays(days - 8) }, -20 * 60, 4000, 45},
			{"nothing since", func() {}, 0, 600, 45},
			{"a reading that is years late", func() { s.writeAll([]client.Write{take(3, 40, 1)}) }, 1, 5500, 120},
		} {
			step.do()
			store := &watched{memory: m}
			night, readings = s.night(store), readings+step.readings
			if night.Readings != readings || night.Added > step.bytes || store.calls.Load() > step.calls {
				t.Errorf("after %s, %d calls add %d bytes for %d readings, want %d", step.what, store.calls.Load(), night.Added, night.Readings, readings)
			}
		}
		inMemory(t).restoreNight(m, night).expectState(horizon, inMemory(t).restore(backUp(t, s.Client)).state(horizon))
	})
}

func TestWhatHappensDuringANight(t *testing.T) {
	// Each event comes between two nights, before the holes are read, after the first readings are, and after the last.
	for _, when := range []string{"before", "listed", "reading", "read"} {
		t.Run(when, func(t *testing.T) {
			waittest.InVirtualTime(t, func(t *testing.T) {
				cluster, m := nodetest.StartInMemory(t, 3), newMemory()
				s, now := story{t, cluster.Client()}, model.Floor(time.Now().UnixMilli(), 1000)
				start, ahead := now-40*model.Day, now+300_000
				for _, name := range []string{"reset", "renumbered", "retired", "moved", "backdated"} {
					s.declare(secondly(name, start))
					s.take(name, 0, 1, start, 8, 8)
				}
				s.declare(client.Machine{Name: "renumbered", Term: 2, Since: new(ahead + model.Hour), Site: "troon"})
				s.take("reset", 0, 30, ahead, 50)
				s.night(m)
				for _, name := range s.names() {
					for day := range int64(20) {
						s.take(name, 0, 3+day, start+(day+1)*model.Day, 9)
					}
				}
				s.take("reset", 0, 31, ahead+1000, 50)
				s.take("renumbered", 0, 23, ahead, 50)
				events := sync.OnceFunc(func() {
					cluster.Stop(0)
					check(t, errors.Join(s.ResetMachine(t.Context(), "reset"), s.ResetMachine(t.Context(), "renumbered")))
					s.declare(client.Machine{Name: "retired", End: new(now - model.Day)}, client.Machine{Name: "moved", Term: 2, Since: new(now - model.Day), Site: "troon"},
						client.Machine{Name: "backdated", Streams: map[string]client.Stream{"jobs": {History: new(start - model.Day)}}})
				})
				store, progress := objects.Store(m), quietly
				switch when {
				case "before":
					events()
				case "listed":
					progress = func(_, _ int64) { events() }
				case "read":
					progress = func(done, total int64) {
						if done == total {
							events()
						}
					}
				case "reading":
					store = afterFirstReadings(m, events)
				}
				night, err := Copier{}.WriteNight(t.Context(), s.Client, Shelf{store}, progress)
				check(t, err)
				inMemory(t).restoreNight(m, night).expectState(0, s.state(0))
			})
		})
	}
}

func TestAResetFollowsANightsLastRead(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m, now := inMemory(t), newMemory(), model.Floor(time.Now().UnixMilli(), 1000)
		s.declare(secondly("n1", now-model.Hour))
		s.take("n1", 0, 1, now-model.Hour, 8)
		s.take("n1", 0, 2, now+300_000, 50)
		reset := sync.OnceFunc(func() { check(t, s.ResetMachine(t.Context(), "n1")) })
		night, err := Copier{}.WriteNight(t.Context(), s.Client, Shelf{m}, func(done, total int64) {
			if done == total {
				reset()
			}
		})
		check(t, err)
		inMemory(t).restoreNight(m, night).expectState(0, s.state(0))
	})
}

func TestDaysAndMachinesExpireDuringANight(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m, start := inMemory(t), newMemory(), model.Floor(time.Now().UnixMilli(), model.Day)-60*model.Day
		retired := hourly("retired", "ayr", &start, 64)
		retired.End = new(start + 20*model.Day)
		s.declare(hourly("n1", "ayr", &start, 64), retired)
		write(t, s.Client, client.Write{Runs: []client.Run{eights("n1", start, 24*50), eights("retired", start, 24*20)}})
		var horizon int64
		night := s.night(afterFirstReadings(m, func() { horizon = s.keepDays(30) }))
		inMemory(t).restoreNight(m, night).expectState(horizon, inMemory(t).restore(backUp(t, s.Client)).state(horizon))
	})
}

func TestADayOfScrapesTakesSeveralObjects(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		const series, scrapes = 500, 2880
		s, m, random := inMemory(t), newMemory(), rand.New(rand.NewPCG(9, 10))
		start := model.Floor(time.Now().UnixMilli(), model.Day) - model.Day
		target := &client.Target{Profile: []client.Rule{{Metric: "heat", MaxSeries: series}}}
		s.declare(client.Machine{Name: "n1", Site: "ayr", Start: &start, Streams: map[string]client.Stream{nodeTarget: {Period: period, Target: target}}})
		var all []client.Write
		for i := range int64(scrapes) {
			samples := make([]client.Sample, series)
			for j := range samples {
				samples[j] = client.Sample{Metric: "heat", Labels: map[string]string{"core": strconv.Itoa(j)}, Value: client.Float(random.Float64())}
			}
			one, err := client.NewScrape(samples...)
			check(t, err)
			all = append(all, client.Write{Runs: []client.Run{{Machine: "n1", Metric: nodeTarget, Seq: 1 + i, Time: start + i*period, Scrapes: client.Scrapes{one}}}})
		}
		s.writeAll(all[100:110])
		s.night(m)
		for some := range slices.Chunk(all, 200) {
			s.writeAll(some)
		}
		night := s.night(m)
		if night.Added < objectBytes {
			t.Fatalf("it added only %d bytes", night.Added)
		}
		if !reflect.DeepEqual(inMemory(t).restoreNight(m, night).state(0), s.state(0)) {
			t.Error("the restored scrapes differ")
		}
	})
}

func TestAShelfTakesOnlyItsArchiveAndThoseRestoredFromIt(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := twoNights(t)
		fresh := inMemory(t)
		if _, err := (Copier{}).WriteNight(t.Context(), fresh.Client, Shelf{m}, quietly); !errors.Is(err, ErrOtherShelf) {
			t.Fatalf("an empty archive gets %v", err)
		}
		night := fresh.restoreNight(m, s.night(m)).night(m)
		expectNoWaste(t, m)
		inMemory(t).restoreNight(m, night).expectState(0, s.state(0))
	})
}

var writeShelf = flag.Bool("write-shelf", false, "write the sample of a shelf, if there is none")

// The sample has two nights of this very archive.
func TestShelfFormat1(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		const sample = objects.Folder("testdata/shelf1")
		_, absent := os.Stat(string(sample))
		s, start := inMemory(t), int64(300*monthLength-model.Day)
		both := scraped(0, "up")
		both.Start, both.Streams["jobs"] = &start, client.Stream{Period: client.Hour}
		s.declare(both)
		for _, seq := range []int64{30, 3} {
			one, err := client.NewScrape(client.Sample{Metric: "up", Value: client.Float(seq)})
			check(t, err)
			at := start + seq*model.Hour
			s.take("n1", 0, seq, at, 8, 0.1)
			write(t, s.Client, client.Write{Runs: []client.Run{{Machine: "n1", Metric: nodeTarget, Seq: seq, Time: at, Scrapes: client.Scrapes{one}}}})
			if *writeShelf && absent != nil {
				s.night(sample)
			}
		}
		all, err := Shelf{sample}.Nights(t.Context())
		check(t, err)
		night, err := all.Pick("")
		check(t, err)
		want := s.state(0)
		want["n1 1"] = withoutLate(want["n1 1"].(client.Machine))
		inMemory(t).restoreNight(sample, night).expectState(0, want)
	})
}
