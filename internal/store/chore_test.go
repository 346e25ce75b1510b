package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func goOn() error { return nil }

func openOn(t *testing.T, fs vfs.FS) *replica {
	t.Helper()
	r := &replica{t: t}
	var err error
	r.Shard, err = store.Open(fs, "shard", r.options())
	must(t, err)
	must(t, r.Damage())
	return r
}

func filesNamed(fs *memfs.FS, text string) []string {
	return slices.DeleteFunc(fs.Files("shard"), func(name string) bool { return !strings.Contains(name, text) })
}

// index spells out what a start has learnt of each source.
func (r *replica) index(from int64) (lines []string) {
	ids := r.Sources()
	reader, err := r.Read(ids, model.Span{From: from, To: from + 1})
	must(r.t, err)
	defer reader.Close()
	for i, id := range ids {
		must(r.t, reader.Widen(i, model.Always))
		least, greatest := reader.Extremes(i)
		t := reader.Timeline(i)
		lines = append(lines, fmt.Sprint(id, t.Period(), t.Ending(), least, greatest,
			t.Stretch(nil, -1, model.Forever)))
	}
	return lines
}

// checkIndex starts on a disk with its saved index and without, and tells whether it had one.
func checkIndex(t *testing.T, fs *memfs.FS) bool {
	t.Helper()
	with, without := fs.Clone(), fs.Clone()
	for _, name := range filesNamed(without, "index") {
		must(t, without.RemoveAll(name))
	}
	const late = origin + 9*model.Day
	if got, want := openOn(t, with).index(late), openOn(t, without).index(late); !slices.Equal(got, want) {
		t.Fatalf("with the saved index:\n%v\nfrom the files:\n%v", got, want)
	}
	return len(filesNamed(with, "index")) > 0
}

// Facts that were applied and not flushed stand for pulled ones, which are in no log.
func TestASavedIndexSaysJustWhatTheFilesDo(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, rng *rand.Rand) {
		truth := histories(rng, 5)
		for _, f := range slices.Clone(truth[:2]) {
			end := model.Fact{Source: f.Source, Kind: model.End, Period: f.Period, Step: f.Period, Seq: 2,
				Time: model.Ceil(origin+(days+1)*model.Day, f.Period)}
			truth = append(truth, end, end.Lift())
		}
		fs, peer := memfs.New(), openOn(t, memfs.New())
		peer.Apply(facttest.Scatter(rng, truth))
		must(t, peer.Flush())
		r, facts, horizon, used := openOn(t, fs), facttest.Scatter(rng, truth), int64(origin), 0
		var begun *store.Chore
		for step := range 60 {
			n := rng.IntN(len(facts)/20 + 2)
			r.Apply(facts[:min(n, len(facts))])
			facts = facts[min(n, len(facts)):]
			switch event := rng.IntN(24); {
			case event < 7:
				must(t, r.Flush())
			case event < 11:
				_, err := r.Compact(int64(step) * model.Hour)
				must(t, err)
			case event < 18 && begun == nil:
				begun = r.NextChore(0)
			case event < 18:
				begun.Prepare(goOn)
				must(t, begun.Finish())
				begun = nil
			case event == 18:
				r.pull(peer)
			case event == 19 && horizon < origin+3*model.Day:
				horizon += model.Day
				must(t, r.Expire(horizon, nil))
			case event == 20 && len(filesNamed(fs, ".part")) > 0:
				parts := filesNamed(fs, ".part")
				must(t, fs.Damage(parts[rng.IntN(len(parts))], func(data []byte) []byte { return data[:len(data)/2] }))
				_, err := r.Salvage()
				must(t, err)
			case event == 21:
				fs = fs.PowerCut(rng)
				r, begun = openOn(t, fs), nil
			}
			if checkIndex(t, fs.PowerCut(rng)) {
				used++
			}
		}
		if used == 0 {
			t.Error("no index was saved")
		}
	})
}

func TestAStartReadsNoPageThatTheIndexCovers(t *testing.T) {
	rng, fs := rand.New(rand.NewPCG(1, 1)), memfs.New()
	r := openOn(t, fs)
	r.Apply(facttest.Scatter(rng, histories(rng, 5)))
	must(t, r.Flush())
	if !r.chore() || r.chore() {
		t.Fatal("there should be one chore")
	}
	reads := map[string]int{}
	fs.SetFault(func(op memfs.Op, name string) error {
		if op == memfs.OpRead {
			reads[filepath.Ext(name)]++
		}
		return nil
	})
	// The format, the header, the footer, and the index, of the day that is not sealed.
	if openOn(t, fs); reads[".part"] != 4*len(filesNamed(fs, "20004-"))-4 {
		t.Errorf("it made these reads: %v", reads)
	}
}

func TestADamagedIndexCostsNothingAndIsSavedAgain(t *testing.T) {
	rng, fs := rand.New(rand.NewPCG(1, 1)), memfs.New()
	r := openOn(t, fs)
	r.Apply(facttest.Scatter(rng, histories(rng, 5)))
	must(t, r.Flush())
	want := r.index(origin)
	for r.chore(); rng.IntN(20) > 0; {
		must(t, fs.Damage(filesNamed(fs, "index")[0], func(data []byte) []byte {
			data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
			return data
		}))
		if got := openOn(t, fs.Clone()); !slices.Equal(got.mended().index(origin), want) {
			t.Fatal("a start has taken it for sound")
		}
		must(t, r.Scrub(func(int) error { return nil }))
		if !r.chore() || !checkIndex(t, fs) {
			t.Fatal("it was not saved again")
		}
	}
}

func formatOneDisk(t *testing.T) *memfs.FS { return sampleDisk(t, "testdata/format-1") }

func sampleDisk(t *testing.T, folder string) *memfs.FS {
	fs := memfs.New()
	must(t, fs.MkdirAll("shard"))
	paths, _ := filepath.Glob(folder + "/shard/*")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(t, err)
		must(t, vfs.WriteFile(fs, filepath.Join("shard", filepath.Base(path)), content))
	}
	return fs
}

// everything returns each kept reading and each hole of the sample of format 1.
func (r *replica) everything() (readings []facttest.Reading, holes []string) {
	ids, span := r.Sources(), model.Span{From: origin + model.Day, To: origin + 5*model.Day}
	reader, err := r.Read(ids, span)
	must(r.t, err)
	defer reader.Close()
	for i := range ids {
		runs, err := reader.Runs(i, span)
		must(r.t, err)
		readings = append(readings, facttest.Readings(runs, span)...)
	}
	return readings, r.index(span.From)
}

// doChores goes on until none is left, or one fails.
func (r *replica) doChores() error {
	for c := r.NextChore(0); c != nil; c = r.NextChore(0) {
		c.Prepare(goOn)
		if err := c.Finish(); err != nil {
			return err
		}
	}
	return nil
}

func TestAConversionSurvivesAPowerCutAtEveryStepAndAFullDisk(t *testing.T) {
	fulltest.Need(t)
	for _, format := range []string{"format-1", "format-2"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			convertThroughFaults(t, sampleDisk(t, "testdata/"+format))
		})
	}
}

func convertThroughFaults(t *testing.T, sample *memfs.FS) {
	rng := rand.New(rand.NewPCG(1, 1))
	readings, holes := openOn(t, sample).everything()
	check := func(when string, r *replica, fs *memfs.FS) {
		for _, stage := range []string{"straight after", "after finishing"} {
			gotReadings, gotHoles := r.everything()
			if !slices.Equal(gotReadings, readings) || !slices.Equal(gotHoles, holes) {
				t.Fatalf("%s, the facts differ %s", when, stage)
			}
			must(t, r.doChores())
		}
		if files, _ := r.Usage(); r.OldBytes() != 0 || len(fs.Files("shard")) != 2*files {
			t.Fatalf("%s, %d bytes stay unconverted, and the folder has %v", when, r.OldBytes(), fs.Files("shard"))
		}
	}
	errPower := errors.New("the power is off")
	for fuse, err := 0, errPower; err != nil; fuse++ {
		fs, left := sample.Clone(), fuse
		r := openOn(t, fs)
		fs.SetFault(func(op memfs.Op, _ string) error {
			if op != memfs.OpRead {
				if left--; left < 0 {
					return errPower
				}
			}
			return nil
		})
		err = r.doChores()
		fs = fs.PowerCut(rng)
		check(fmt.Sprint("with the power cut at step ", fuse), openOn(t, fs), fs)
	}
	for room, err := int64(0), errPower; err != nil; room += 1 + room/2 {
		fs := sample.Clone()
		r := openOn(t, fs)
		fs.SetRoom(room)
		err = r.doChores()
		fs.SetRoom(-1)
		check(fmt.Sprint("with room for ", room), r, fs)
	}
}

func TestAConversionThatExpiryOvertakesIsDropped(t *testing.T) {
	fs := formatOneDisk(t)
	r := openOn(t, fs)
	r.chore() // the index
	converting := r.NextChore(0)
	converting.Prepare(goOn)
	must(t, r.Expire(origin+9*model.Day, nil))
	must(t, converting.Finish())
	if files, _ := r.Usage(); files != 1 || len(fs.Files("shard")) != 2 {
		t.Errorf("beside the floor and the manifest, the folder has %v", fs.Files("shard"))
	}
}
