package query

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// expectStored restarts the nodes, asks about all six days, and compares how many had to be derived.
func (w *twoWays) expectStored(derivedAgain int64) {
	w.t.Helper()
	w.restart()
	before, _ := w.stats()
	loaded := w.loaded()
	w.compare(levelHours(6*24, "avg"))
	derived, _ := w.stats()
	if derived-before != derivedAgain || w.loaded()-loaded != 6-derivedAgain {
		w.t.Errorf("%d days were derived and %d loaded, want %d and the rest", derived-before, w.loaded()-loaded, derivedAgain)
	}
}

// Each change comes while no book hears of it, as when the node is down.
func TestAStoredRecordIsBelievedOnlyWhileItHolds(t *testing.T) {
	inGap, late, seam := start+3*model.Day+model.Hour, start+5*model.Day+model.Hour, start+8010*minute
	void := wire.Correction{ID: "00000000000000a1", Kind: wire.Voided, Machine: "m2", Reason: "a test", From: 0, To: start + model.Hour}
	limits := func(w *twoWays, top wire.Float) {
		w.declare(wire.Machine{Name: "m1", Streams: map[string]wire.Stream{"load": {Max: &top}}})
	}
	type step = func(w *twoWays)
	for name, test := range map[string]struct {
		before, change step
		derived        [2]int64 // with holds of one period, and of five
	}{
		"nothing":                  {change: func(*twoWays) {}},
		"a reading of a later day": {change: func(w *twoWays) { w.save(w.run("m2", 6*1440+1, 6*1440+9, 3)); w.flushUnsealed() }},
		"an end on a later day":    {change: func(w *twoWays) { w.declare(wire.Machine{Name: "m2", End: new(start + 6*model.Day + model.Hour)}) }},
		"a merge": {
			before: func(w *twoWays) { w.save(w.run("m1", 4400, 4400, 6)) },
			change: func(w *twoWays) { w.merge() },
		},
		"a reading that is merged": {
			change:  func(w *twoWays) { w.save(w.run("m1", 2001, 2001, 6)); w.flushUnsealed(); w.merge() },
			derived: [2]int64{4, 4},
		},
		"a reading in a long gap":     {change: func(w *twoWays) { w.save(w.run("m1", 4400, 4400, 6)) }, derived: [2]int64{4, 4}},
		"a tail that becomes a gap":   {change: func(w *twoWays) { w.save(w.run("m1", 9000, 9000, 6)) }, derived: [2]int64{1, 1}},
		"a tail that becomes a pause": {change: func(w *twoWays) { w.mark("m1", 8000, start+7*model.Day) }, derived: [2]int64{1, 1}},
		"a reading that is held over midnight": {
			before:  func(w *twoWays) { w.save(w.run("m1", 2880, 5999, 6)) },
			change:  func(w *twoWays) { w.save(w.run("m1", 2879, 2879, 7)) },
			derived: [2]int64{1, 2},
		},
		"an end among readings": {change: func(w *twoWays) { w.declare(wire.Machine{Name: "m2", End: &late}) }, derived: [2]int64{1, 1}},
		"an end in a gap":       {change: func(w *twoWays) { w.declare(wire.Machine{Name: "m1", End: &inGap}) }, derived: [2]int64{5, 5}},
		"a later start":         {change: func(w *twoWays) { w.declare(wire.Correcting([]wire.Correction{void}).Machines...) }, derived: [2]int64{6, 6}},
		"a retraction":          {change: func(w *twoWays) { w.retract("m2", inGap, inGap+model.Hour) }, derived: [2]int64{6, 6}},
		"another retraction": {
			before:  func(w *twoWays) { w.retract("m2", start, start+model.Hour) },
			change:  func(w *twoWays) { w.retract("m2", inGap, inGap+model.Hour) },
			derived: [2]int64{6, 6},
		},
		"a wider limit":                 {change: func(w *twoWays) { limits(w, 100) }, derived: [2]int64{6, 6}},
		"a limit broken on a later day": {change: func(w *twoWays) { w.save(w.run("m2", 6*1440+1, 6*1440+1, 50)) }, derived: [2]int64{6, 6}},
		"the term before is found to have been off": {
			before: func(w *twoWays) {
				w.declare(wire.Machine{Name: "m1", Term: 2, Since: &seam, Labels: map[string]string{"os": "new"}})
				id, _ := w.latest().Terms("m1")[1].Source(1)
				w.save(model.Fact{Source: id.ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + model.Hour})
			},
			change: func(w *twoWays) {
				id, _ := w.latest().Terms("m1")[0].Source(1)
				w.save(model.Fact{Source: id.ID, Kind: model.Mark, Period: minute, Epoch: start, Seq: 8000, Time: seam})
			},
			derived: [2]int64{1, 1},
		},
	} {
		for i, hold := range []int64{1, 5} {
			t.Run(fmt.Sprint(name, ", hold ", hold), func(t *testing.T) {
				w := newHoledSlice(t, hold)
				if test.before != nil {
					test.before(w)
					w.flushUnsealed()
				}
				w.settle()
				w.restart()
				test.change(w)
				w.expectStored(test.derived[i])
				w.flushUnsealed()
				w.settle()
				w.expectStored(0)
			})
		}
	}
}

// merge leaves each day one part, and the stores nothing of that in memory.
func (w *twoWays) merge() {
	var merges int
	for _, s := range w.stores {
		for hours := range int64(4) {
			merged, err := s.Compact(start + 7*model.Day + hours*model.Hour)
			must(w.t, err)
			if merged {
				merges++
			}
		}
	}
	if merges == 0 {
		w.t.Fatal("nothing was merged")
	}
	w.reopenStored()
}

func (w *twoWays) mark(machine string, readings, at int64) {
	w.save(model.Fact{Source: w.source(machine).ID, Kind: model.Mark, Period: minute, Epoch: start, Seq: readings, Time: at})
}

// storedFiles returns the paths of the files of running totals under a folder.
func storedFiles(t *testing.T, disk vfs.FS, dir string) (paths []string) {
	shards, err := disk.List(dir)
	must(t, err)
	for _, shard := range shards {
		names, err := disk.List(filepath.Join(dir, shard))
		must(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, "totals-") {
				paths = append(paths, filepath.Join(dir, shard, name))
			}
		}
	}
	return paths
}

// The two histories have the same machines, holes and names of files, as when an old folder is copied over a later one.
func TestStoredTotalsOfOtherValuesAreNotBelieved(t *testing.T) {
	for _, flushed := range []bool{true, false} {
		var disks [2]*memfs.FS
		var w *twoWays
		for i := range disks {
			disks[i] = memfs.New()
			w = newHoledSliceOn(t, 1, disks[i], "/data")
			w.save(w.run("m1", 2001, 2100, float64(5+i)))
			if flushed {
				w.flushUnsealed()
			}
			if i == 0 {
				w.settle()
			}
		}
		copyStored(t, disks[0], disks[1])
		w.expectStored(1)
	}
}

func copyStored(t *testing.T, from, to vfs.FS) {
	for _, path := range storedFiles(t, from, "/data") {
		content, err := vfs.ReadFile(from, path)
		must(t, err)
		must(t, vfs.WriteFile(to, path, content))
	}
}

// The two histories have the same facts, and differ in one thing that is declared of one source. The other sources keep the slice's
// pace and longest hold the same.
func TestStoredTotalsOfOtherDeclarationsAreNotBelieved(t *testing.T) {
	earlier := start - model.Hour
	for name, test := range map[string]struct {
		streams [2][]wire.Stream
		derived int64
	}{
		"nothing":      {[2][]wire.Stream{{{Hold: 3 * wire.Minute}}, {{Hold: 3 * wire.Minute}}}, 0},
		"the hold":     {[2][]wire.Stream{{{Hold: 3 * wire.Minute}}, {{Hold: 4 * wire.Minute}}}, 6},
		"the interval": {[2][]wire.Stream{{{Hold: wire.Minute}}, {{Hold: wire.Minute, Interval: wire.Minute}}}, 6},
		"the admitted time": {[2][]wire.Stream{
			{{Hold: wire.Minute}, {Waiting: &earlier}}, {{Hold: wire.Minute}, {History: &earlier}},
		}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			disks := [...]*memfs.FS{memfs.New(), memfs.New()}
			var w *twoWays
			for i, streams := range test.streams {
				w = newHoledSliceOn(t, 5, disks[i], "/data")
				streams[0].Period = wire.Minute
				for _, s := range streams {
					w.declare(wire.Machine{Name: "own", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{"load": s}})
				}
				w.save(w.run("own", 20, 3000, 2), w.run("own", 3010, 6*1440, 7))
				w.flushUnsealed()
				if i == 0 {
					w.settle()
				}
			}
			copyStored(t, disks[0], disks[1])
			w.restart()
			before, _ := w.stats()
			r := levelHours(6*24-1, "avg") // so that no hold reaches into it from a seventh day
			r.From, r.To = r.From+model.Hour, r.To+model.Hour
			w.compare(r)
			derived, _ := w.stats()
			if derived-before != test.derived {
				t.Errorf("%d days were derived, want %d", derived-before, test.derived)
			}
		})
	}
}

// The earlier term has another period, so it is no lane of the records, and its facts are in no proof.
func TestAStoredRecordIsNotBelievedOnceASourceIsNoLongerBlind(t *testing.T) {
	w, seam := newHoledSlice(t, 5), start+8010*minute
	w.declare(held("own", "ayr", 2*minute, 2, 0, 9))
	w.save(w.run("own", 1, 3000, 2))
	w.declare(wire.Machine{Name: "own", Term: 2, Since: &seam, Streams: map[string]wire.Stream{"load": {Period: wire.Minute, Hold: 5 * wire.Minute}}})
	first, _ := w.latest().Terms("own")[0].Source(1)
	second, _ := w.latest().Terms("own")[1].Source(1)
	w.save(model.Fact{Source: second.ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + model.Hour})
	w.flushUnsealed()
	w.settle()
	w.expectStored(0)
	w.restart()
	w.save(model.Fact{Source: first.ID, Kind: model.Mark, Period: 2 * minute, Epoch: start, Seq: 3000, Time: seam})
	w.expectStored(1)
}

// No question has read the damaged record when its file is written again for another day's sake.
func TestADamagedRecordDoesNotKeepItsFileFromBeingWrittenAgain(t *testing.T) {
	disk := memfs.New()
	w := newHoledSliceOn(t, 1, disk, "/data")
	w.settle()
	for _, path := range storedFiles(t, disk, "/data") {
		content, err := vfs.ReadFile(disk, path)
		must(t, err)
		content[100] ^= 1 // in the hours of the first record
		must(t, vfs.WriteFile(disk, path, content))
	}
	w.reopenStored()
	w.save(w.run("m1", 8001, 8001, 6))
	w.flushUnsealed()
	w.settle()
	w.expectStored(0)
}

func TestDamagedTotalsAreDerivedAndStoredAgain(t *testing.T) {
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	w := newHoledSliceOn(t, 1, vfs.OS, dir)
	w.settle()
	paths := storedFiles(t, vfs.OS, dir)
	asks := []func(){
		func() { w.compare(levelHours(6*24, "avg")) },
		func() { w.compare(levelHours(6*24, "max")) },
		func() {
			r := levelHours(6*24-1, "avg")
			r.From, r.To = r.From+7*minute, r.To+7*minute
			w.compare(r)
		},
	}
	ask := func() {
		for _, i := range rng.Perm(len(asks)) {
			asks[i]()
		}
	}
	for round := range 60 {
		// The file is in use in odd rounds. In the others it is one that the node has not opened yet.
		inUse, path := round%2 == 1, pick(rng, paths...)
		if inUse {
			ask()
		}
		content, err := os.ReadFile(path)
		must(t, err)
		at := rng.IntN(len(content))
		switch round / 2 % 5 {
		case 2:
			at = len(content) - 1 - rng.IntN(min(len(content), 2000)) // in a catalogue, or after it
			content[at] ^= 1 << rng.IntN(8)
		case 0:
			content = content[:at]
		case 1:
			clear(content[at:min(at+4096, len(content))])
		default:
			for end := min(at+1024, len(content)); at < end; at += 8 {
				content[at] ^= 1
			}
		}
		if inUse {
			overwrite(t, path, content)
		} else {
			must(t, vfs.WriteFile(vfs.OS, path, content))
			w.reopenStored()
		}
		if round%3 > 0 { // a record is patched or copied before any question has checked it
			w.save(w.run("m1", int64(2100+60*round), int64(2100+60*round), 6))
			w.flushUnsealed()
		}
		if round%3 == 2 {
			w.settle()
		}
		ask()
		w.settle()
		w.expectStored(0)
	}
}

// overwrite writes a file in place, until the system's coarse clock shows that.
func overwrite(t *testing.T, path string, content []byte) {
	before, err := os.Stat(path)
	must(t, err)
	waittest.Eventually(t, "the file's time to change", func() bool {
		must(t, os.WriteFile(path, content, 0o600))
		after, err := os.Stat(path)
		return err == nil && !after.ModTime().Equal(before.ModTime())
	})
}

// reopenStored has the stores open their files of running totals afresh, as after a restart.
func (w *twoWays) reopenStored() {
	for _, s := range w.stores {
		r, err := s.Read(nil, model.Span{From: model.MaxTime, To: model.MaxTime})
		must(w.t, err)
		r.Derived().CloseFiles()
		r.Close()
	}
	w.restart()
}

func TestStoredTotalsTakeLittleHeap(t *testing.T) {
	w := newHoledSlice(t, 1)
	w.compare(levelHours(6*24, "avg"))
	derived, _, _ := w.nodes[0].totals.Stats()
	w.settle()
	released, _, _ := w.nodes[0].totals.Stats()
	w.compare(levelHours(6*24, "avg"))
	loaded, _, _ := w.nodes[0].totals.Stats()
	if w.loaded() != 6 || 3*(loaded-released) > derived-released {
		t.Errorf("%d stored days take %d bytes, and derived ones %d", w.loaded(), loaded-released, derived-released)
	}
}

func TestStoredTotalsExpireWithTheirDays(t *testing.T) {
	disk := memfs.New()
	w := newHoledSliceOn(t, 1, disk, "/data")
	w.settle()
	size := func() (bytes int) {
		for _, path := range storedFiles(t, disk, "/data") {
			content, err := vfs.ReadFile(disk, path)
			must(t, err)
			bytes += len(content)
		}
		return bytes
	}
	expire := func(horizon int64) {
		w.change(w.latest().With(w.latest().Expire(horizon)))
		for _, s := range w.stores {
			must(t, s.Expire(horizon, nil))
		}
	}
	all := size()
	expire(start + 4*model.Day)
	w.settle()
	if size() == 0 || size() > all*3/4 {
		t.Errorf("%d of %d bytes are left", size(), all)
	}
	expire(start + 32*model.Day)
	if left := storedFiles(t, disk, "/data"); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestAFullDiskLeavesNoPartOfStoredTotals(t *testing.T) {
	disk := memfs.New()
	w := newHoledSliceOn(t, 1, disk, "/data")
	disk.SetRoom(2000)
	w.settle()
	if left := storedFiles(t, disk, "/data"); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
	w.expectStored(6)
	disk.SetRoom(-1)
	w.settle()
	w.expectStored(0)
}

func TestAnUnfitSourceCostsNoDerivingAfterARestart(t *testing.T) {
	for name, unfit := range map[string]struct {
		machines []string
		loaded   int64
	}{"one": {[]string{"m2"}, 7}, "all": {strings.Fields("m0 m1 m2 m3 m4 m5 m6 m7"), 0}} {
		t.Run(name, func(t *testing.T) {
			w := newHoledSlice(t, 1)
			for _, machine := range unfit.machines {
				w.save(w.run(machine, 6*1440+1, 6*1440+1, 1.0/3))
			}
			w.flushUnsealed()
			w.settle()
			derived, _ := w.stats()
			w.restart()
			w.settle()
			w.restart()
			for range 2 { // the first learns of it
				w.compare(levelHours(7*24, "avg"))
			}
			again, _ := w.stats()
			if again != derived || w.loaded() != unfit.loaded {
				t.Errorf("%d days were derived, and %d loaded", again-derived, w.loaded())
			}
		})
	}
}

func TestTotalsAreStoredWithoutMemoryForThem(t *testing.T) {
	w := newHoledSlice(t, 1)
	memory := w.nodes[0].totals.Memory
	w.nodes[0].totals.Memory = 1
	w.settle()
	w.nodes[0].totals.Memory = memory
	w.expectStored(0)
}

func TestTotalsThatGaveWayLeaveTheHeapAndComeAgain(t *testing.T) {
	dir := t.TempDir()
	w := newHoledSliceOn(t, 1, vfs.OS, dir)
	keeper := w.nodes[0].totals
	var seconds atomic.Int64
	keeper.Elapsed = func() time.Duration { return time.Duration(seconds.Load()) * time.Second }
	w.settle()
	w.expectStored(0)
	mapped, _, _ := keeper.Stats()
	for _, s := range w.stores {
		must(t, s.RemoveDerived())
	}
	if left := storedFiles(t, vfs.OS, dir); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
	seconds.Add(61) // too soon for records to be idle
	keeper.Tidy()
	waittest.Eventually(t, "the records of deleted files to go", func() bool {
		bytes, _, _ := keeper.Stats()
		return bytes < mapped
	})
	w.settle()
	w.expectStored(0)
}

var writeTotals = flag.Bool("write-totals", false, "replace the samples of stored totals")

// If this fails, files that earlier builds wrote would be misread, or no longer be found. In the first case raise the constant
// meaning in package totals. In both, run the test with -write-totals.
func TestStoredTotalsKeepTheirMeaning(t *testing.T) {
	for _, hold := range []int64{1, 5} {
		disk, sample := memfs.New(), fmt.Sprint("testdata/totals-of-hold-", hold)
		w := newTwoWaysOn(t, 1, disk, "/data")
		w.serveAlone()
		for i := range int64(16) {
			m := held(fmt.Sprint("m", i), "ayr", 5*minute, hold, 0, 99)
			m.Labels = map[string]string{"site": "ayr", "gpu": fmt.Sprint("g", i%2)}
			w.declare(m)
			for _, run := range []model.Fact{w.run(m.Name, 1, 100+i, 0), w.run(m.Name, 110+2*i, 500+5*i, 0)} {
				for k := range run.Values {
					run.Values[k] = float64((int64(k)/7*(i+1))%90) + 0.5
				}
				w.save(run)
			}
		}
		w.flushUnsealed()
		w.settle()
		path := storedFiles(t, disk, "/data")[0]
		if *writeTotals {
			content, err := vfs.ReadFile(disk, path)
			must(t, cmp.Or(err, os.WriteFile(sample, content, 0o644)))
		}
		content, err := os.ReadFile(sample)
		must(t, err)
		must(t, vfs.WriteFile(disk, path, content))
		w.reopenStored()
		before, _ := w.stats()
		for _, then := range []string{"avg", "max"} {
			for _, by := range []string{"site", "gpu"} {
				r := levelHours(47, then)
				r.From, r.To, r.By = r.From+7*minute, r.To+7*minute, []string{by}
				w.compare(r)
			}
		}
		derived, _ := w.stats()
		if derived > before || w.nodes[0].totals.Parts() == 0 {
			t.Errorf("%s: %d days were derived, or no family was read", sample, derived-before)
		}
	}
}
