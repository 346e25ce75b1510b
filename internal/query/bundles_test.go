package query

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A month has several of the bundles in which a book gathers eight days.
const monthDays, monthPeriod = 34, 20 * minute

// newMonthOn has a slice of two kinds of machine, with a gap on each day. The values of some days need another scale.
func newMonthOn(t *testing.T, hold int64, disk vfs.FS, dir string) *twoWays {
	const daySlots = model.Day / monthPeriod
	w := newTwoWaysOn(t, 1, disk, dir)
	w.serveAlone()
	w.nodes[0].Now = func() time.Time { return time.UnixMilli(start + (monthDays+1)*model.Day) }
	for i := range int64(16) {
		m := held(fmt.Sprint("m", i), "ayr", monthPeriod, hold, 0, 99)
		m.Labels = map[string]string{"gpu": fmt.Sprint("g", i%2)}
		w.declare(m)
		for day := range int64(monthDays) {
			w.save(w.run(m.Name, day*daySlots+2+i, (day+1)*daySlots, float64(day+i)+float64(day%5/4)/2))
		}
	}
	w.flushUnsealed()
	return w
}

// compareMonth asks about nearly all days, and begins and ends on each side of a bundle's edge in turn.
func (w *twoWays) compareMonth() {
	w.t.Helper()
	for skipped := range int64(8) {
		r := levelHours((monthDays-2*skipped)*24, pick(w.rng, "avg", "avg", "integral", "last", "max", "min", "p95"))
		r.From, r.To = r.From+skipped*model.Day, r.To+skipped*model.Day
		r.From, r.To = r.From+pick(w.rng, 0, 0, model.Hour, 7*minute), r.To-pick(w.rng, 0, 0, model.Hour, 7*minute)
		r.Step, r.By = pick(w.rng, 0, wire.Day, wire.Day, 7*wire.Day, 19*wire.Hour, 50*wire.Hour+wire.Minute), pick(w.rng, nil, nil, []string{"gpu"})
		w.compare(r)
	}
}

func TestLongRangesFollowEveryChangeOfTheirTotals(t *testing.T) {
	const daySlots = model.Day / monthPeriod
	on := func(day int64) *int64 { return new(start + day*model.Day + model.Hour) }
	for _, hold := range []int64{1, 3} {
		w := newMonthOn(t, hold, memfs.New(), "/data")
		newcomer := held("new", "ayr", monthPeriod, hold, 0, 9)
		newcomer.Start = on(12)
		for _, change := range []func(){
			func() {},
			func() { w.save(w.run("m3", 17*daySlots+2, 17*daySlots+2, 50)) },
			func() { w.flushUnsealed(); w.settle() },
			func() { w.save(w.run("m4", 15*daySlots+3, 15*daySlots+3, 0.125)) },
			func() { w.declare(newcomer) },
			func() { w.declare(wire.Machine{Name: "m5", End: on(21)}) },
			func() { // a gap of five days hides one reading
				before, after := w.run("new", 1, 2*daySlots, 3), w.run("new", 2*daySlots+2, 3*daySlots, 4)
				before.Epoch, before.Time, after.Epoch, after.Time = *newcomer.Start, *newcomer.Start, *newcomer.Start, *on(19)
				w.save(before, after)
			},
			func() { w.retract("m2", *on(18), *on(18)+model.Hour) },
			func() { w.flushUnsealed(); w.settle(); w.restart() },
			func() { w.save(w.run("m6", 20*daySlots+2, 20*daySlots+2, 1000)) },
		} {
			change()
			for range 2 { // the first makes the bundles
				w.compareMonth()
			}
		}
	}
}

// Only the file in the middle is damaged, whose records all lie in bundles.
func TestLongRangesNoticeDamageToTheirTotals(t *testing.T) {
	for name, showsInItsTime := range map[string]bool{"a write": true, "a silent change": false} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			w, r := newMonthOn(t, 1, vfs.OS, dir), levelHours(monthDays*24, "max")
			var seconds atomic.Int64
			w.nodes[0].totals.Elapsed = func() time.Duration { return time.Duration(seconds.Load()) * time.Second }
			w.settle()
			for range 3 {
				w.compare(r)
			}
			path := storedFiles(t, vfs.OS, dir)[1]
			before, err := os.Stat(path)
			must(t, err)
			content, err := os.ReadFile(path)
			must(t, err)
			for at := range len(content) * 3 / 4 {
				content[at] ^= 1
			}
			overwrite(t, path, content)
			if !showsInItsTime {
				must(t, os.Chtimes(path, before.ModTime(), before.ModTime()))
				seconds.Add(21)
			}
			derived, _ := w.stats()
			w.compare(r)
			again, _ := w.stats()
			if again-derived != 16 {
				t.Errorf("%d days were derived again", again-derived)
			}
		})
	}
}

// The range begins on the first day of a bundle. Its edges lie on hours, so only its first and last days have their slots read.
func TestALongRangeChecksTheSlotsOfItsFirstDay(t *testing.T) {
	disk := memfs.New()
	w, r := newMonthOn(t, 1, disk, "/data"), levelHours(monthDays*24, "avg")
	r.From, r.Step = model.Ceil(start+model.Day, 16*model.Day)+model.Hour, wire.Day
	w.settle()
	path := storedFiles(t, disk, "/data")[1]
	sound, err := vfs.ReadFile(disk, path)
	must(t, err)
	const stride = 512
	for at := 0; at+stride < len(sound); at += stride {
		content := slices.Clone(sound)
		clear(content[at : at+stride])
		must(t, vfs.WriteFile(disk, path, content))
		w.reopenStored()
		w.compare(r)
	}
}

func TestEightDaysOfTheFinestPeriodHaveTooManySlotsForOneCount(t *testing.T) {
	const slots = monthDays * model.Day / (5 * second)
	w := newTwoWays(t, 1)
	w.serveAlone()
	w.declare(held("a", "ayr", 5*second, 1, 0, 9))
	w.save(w.run("a", 1, 1, 2), w.run("a", slots, slots, 2))
	for range 2 {
		w.compare(levelHours(monthDays*24, "avg"))
	}
}

// Questions about other days find the peaks in other scales than the first had.
func TestPeaksThatAreKeptServeOtherRangesAndFollowEveryChange(t *testing.T) {
	const daySlots = model.Day / monthPeriod
	for _, hold := range []int64{1, 3} {
		w := newMonthOn(t, hold, memfs.New(), "/data")
		for round := range int64(60) {
			first := w.rng.Int64N(8)
			r := levelHours((1+w.rng.Int64N(4))*24, pick(w.rng, "min", "max"))
			shift := first*model.Day + pick(w.rng, 0, 0, model.Hour, 7*minute, 50*minute)
			r.From, r.To = r.From+shift, r.To+shift
			r.Step, r.By = pick(w.rng, 0, wire.Hour, 13*wire.Hour+wire.Minute), pick(w.rng, nil, nil, []string{"gpu"})
			w.compare(r)
			if round%10 == 9 {
				w.save(w.run(fmt.Sprint("m", round/10), first*daySlots+1, first*daySlots+1, 99))
			}
			if round == 40 { // the group now has two slices
				w.declare(held("far", "troon", monthPeriod, hold, 0, 99))
				w.save(w.run("far", 1, 6*daySlots, 50))
			}
		}
	}
}
