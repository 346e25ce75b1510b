package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

const minute = 60_000

func seeded() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

// minutes returns a run of scrapes for each of some machines, one a minute from the first midnight on.
func minutes(machines, series, n int) (runs []model.Fact) {
	rng := seeded()
	for machine := range uint32(machines) {
		f := model.Fact{Source: model.NewSourceID(2, machine), Period: minute, Step: minute, Epoch: origin, Seq: 1, Time: origin, Values: make([]float64, n)}
		runs = append(runs, facttest.NewExporter(rng, series).Fill([]model.Fact{f})...)
	}
	return runs
}

func sliced(runs []model.Fact, from, to int) (parts []model.Fact) {
	for _, f := range runs {
		parts = append(parts, f.Slice(from, to))
	}
	return parts
}

func (r *replica) save(facts ...model.Fact) {
	r.add(facts...)
	must(r.t, r.Flush())
}

func (r *replica) mergeAll() {
	for _, now := range []int64{1, model.Day} {
		_, err := r.Compact(now)
		must(r.t, err)
	}
}

func TestADamagedByteCostsWholeScrapesAndIsRepaired(t *testing.T) {
	rng, sound := seeded(), memfs.New()
	peer := openOn(t, sound)
	peer.save(append(minutes(7, 4, 12), hours(1, 0, 0, 9))...)
	_, size := peer.Usage()
	kept := map[int]int{}
	for at := range size {
		fs := sound.Clone()
		r := openOn(t, fs)
		must(t, fs.Damage(filesNamed(fs, ".part")[0], func(data []byte) []byte {
			data[at] ^= 1 << rng.IntN(8)
			return data
		}))
		if err := r.Scrub(func(int) error { return nil }); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("with byte %d of %d damaged, the scrub gave %v", at, size, err)
		}
		_, err := r.Salvage()
		must(t, err)
		kept[len(r.Sources())]++
		r.pull(peer)
		if at%8 == 0 {
			r.verify(rng, origin)
		}
	}
	if kept[8-5] == 0 || kept[8-2] == 0 || kept[0] > 0 {
		t.Errorf("so many sources were salvaged so often: %v", kept)
	}
}

func TestAQuestionThatMeetsDamagedSamplesReportsThem(t *testing.T) {
	fs := memfs.New()
	r := openOn(t, fs)
	r.save(minutes(1, 200, 200)...)
	must(t, fs.Damage(filesNamed(fs, ".part")[0], func(data []byte) []byte { data[len(data)/2]++; return data }))
	reader, err := r.Read(r.Sources(), model.Always)
	must(t, err)
	defer reader.Close()
	var s series.Samples
	for _, metric := range facttest.Metrics {
		s.Reset(metric)
		err = errors.Join(err, reader.Samples(&s, 0, model.Always, nil))
		for lane := range s.Lanes {
			_, failure := s.Values(nil, lane, series.Stretch{To: len(s.Times)})
			_, other := s.Figures(nil, lane, series.Sum)
			err = errors.Join(err, failure, other)
		}
	}
	if !errors.Is(err, store.ErrDamaged) || r.Damage() == nil {
		t.Errorf("reading gave %v, and the shard says %v", err, r.Damage())
	}
}

func TestAStartTakesBackTheScrapesOfAFileThatWasSetAside(t *testing.T) {
	fs := memfs.New()
	r := openOn(t, fs)
	r.save(append(minutes(3, 9, 70), hours(1, 0, 0, 9))...)
	must(t, fs.RemoveAll("shard/manifest"))
	damaged, err := store.Open(fs, "shard", r.options())
	must(t, err)
	_, err = damaged.Salvage()
	must(t, err)
	if len(damaged.Sources()) > 0 {
		t.Fatal("nothing was set aside")
	}
	again := openOn(t, fs)
	again.facts = r.facts
	again.verify(seeded(), origin)
}

func TestAPeersFileLeavesTheScrapesThatItLacks(t *testing.T) {
	r, peer, runs := openOn(t, memfs.New()), openOn(t, memfs.New()), minutes(6, 200, 400)
	peer.save(sliced(runs, 5, 395)...)
	r.save(sliced(runs, 0, 10)...)
	r.add(sliced(runs, 393, 397)...)
	_, size := peer.Usage()
	if bytes := r.pull(peer); int64(bytes) > size+1000 {
		t.Errorf("the pull moved %d bytes for a file of %d", bytes, size)
	}
	r.verify(seeded(), origin)
	must(t, r.Flush())
	r.verify(seeded(), origin)
}

func TestAPullOfManySamplesTakesManyReplies(t *testing.T) {
	r, peer, wide := openOn(t, memfs.New()), openOn(t, memfs.New()), minutes(1, 4000, 1)[0]
	wide.Values, wide.Scrapes = slices.Repeat(wide.Values, 1400), slices.Repeat(wide.Scrapes, 1400)
	peer.add(wide)
	p := r.NewPull()
	for request := p.Request(); request != nil; request = p.Request() {
		reply, err := peer.Give(request)
		must(t, err)
		facts, err := p.Take(reply)
		must(t, err)
		r.Apply(facts)
		if n := len(scrapedIn(facts, model.Always)); n > wide.Len()/3 {
			t.Fatalf("one reply has %d scrapes", n)
		}
	}
	if r.Digest() != peer.Digest() {
		t.Error("the replicas still differ")
	}
}

func TestAMergeKeepsBandsWithoutLateScrapesBesideThoseWithSome(t *testing.T) {
	r, runs := openOn(t, memfs.New()), minutes(7, 100, 200)
	r.save(sliced(runs, 9, 200)...)
	r.save(sliced(runs[6:], 0, 5)...)
	r.mergeAll()
	r.verify(seeded(), origin)
	if files, _ := r.Usage(); files != 1 {
		t.Errorf("%d files are left", files)
	}
}

func TestAScrapeIsKeptByAShardThatHasNotHeardOfFormat3(t *testing.T) {
	r := newReplica(t)
	r.format = 2
	r.save(hours(1, 0, 0, 9))
	r.save(append(minutes(2, 5, 5), hours(1, 0, 9, 12))...)
	r.verify(seeded(), origin)
	must(t, r.doChores())
	r.mergeAll()
	r.Close()
	r.open()
	r.verify(seeded(), origin)
}

func TestAScrapeWhoseListDoesNotUnpackStaysAHole(t *testing.T) {
	r, runs := newReplica(t), minutes(2, 9, 3)
	runs[0].Scrapes[1].List += "?"
	r.Apply(runs)
	r.facts = runs[1:]
	must(t, r.Flush())
	r.verify(seeded(), origin)
}

func TestScrapesComeDuringFlushesMergesAndReads(t *testing.T) {
	r, runs := openOn(t, memfs.New()), minutes(8, 12, 300)
	var busy sync.WaitGroup
	done := make(chan struct{})
	repeat := func(do func() error) {
		busy.Go(func() {
			for err := error(nil); ; err = do() {
				select {
				case <-done:
					return
				default:
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(r.Flush)
	repeat(func() error { _, err := r.Compact(1); return err })
	repeat(func() error {
		reader, err := r.Read([]model.SourceID{runs[3].Source}, model.Always)
		if err == nil {
			defer reader.Close()
			_, err = reader.Runs(0, model.Always) // which checks the digests
		}
		return err
	})
	for _, i := range seeded().Perm(300) {
		r.add(sliced(runs, i, i+1)...)
	}
	close(done)
	busy.Wait()
	r.verify(seeded(), origin)
}

func TestAFlushNeedNotWaitForAMerge(t *testing.T) {
	r, runs := openOn(t, memfs.New()), minutes(2, 9, 30)
	r.save(sliced(runs, 0, 1)...)
	r.save(sliced(runs, 1, 20)...)
	_, err := r.CompactWhile(1, func() error { return store.ErrClosed })
	if files, _ := r.Usage(); files != 2 {
		t.Fatalf("a merge that was given up left %d files (%v)", files, err)
	}
	_, err = r.CompactWhile(model.Day, sync.OnceValue(func() error {
		r.save(sliced(runs, 20, 30)...)
		return nil
	}))
	must(t, err)
	if files, _ := r.Usage(); files != 2 || len(r.facts) != 6 {
		t.Errorf("there are %d files of %d facts", files, len(r.facts))
	}
	r.verify(seeded(), origin)
}

func TestHiddenScrapesGiveNoSamplesNorLevels(t *testing.T) {
	r, runs := openOn(t, memfs.New()), minutes(1, 9, 200)
	r.save(sliced(runs, 0, 150)...)
	r.add(sliced(runs, 150, 200)...)
	reader, err := r.Read(r.Sources(), model.Always)
	must(t, err)
	defer reader.Close()
	reader.Narrow(0, model.Span{To: origin + 100*minute}, model.Span{From: origin + 100*minute, To: model.Forever})
	var s series.Samples
	for _, metric := range facttest.Metrics {
		s.Reset(metric)
		r.verifyScrapes(seeded(), reader, 0, sliced(runs, 0, 100), &s, metric)
	}
	ok, err := reader.Levels(&s, 0, []int32{0}, model.Span{From: origin, To: origin + model.Day}, minute, minute, nil)
	if ok || err != nil {
		t.Errorf("the levels gave %v, %v", ok, err)
	}
}

func TestALargeFileWaitsOnTheDiskUntilItsPullEnds(t *testing.T) {
	rng, fs := seeded(), memfs.New()
	r, peer := openOn(t, fs), openOn(t, memfs.New())
	f := model.Fact{Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin}
	for range 86_400 {
		f.Values = append(f.Values, rng.NormFloat64())
	}
	for f.Source = range 50 {
		peer.Apply([]model.Fact{f})
	}
	peer.save(hours(1, 1, 0, 9))
	r.save(hours(1, 1, 0, 9))
	for _, steps := range []int{5, 1000} {
		p := r.NewPull()
		for step := 0; step < steps && p.Request() != nil; step++ {
			reply, err := peer.Give(p.Request())
			must(t, err)
			_, err = p.Take(reply)
			must(t, errors.Join(err, r.doChores()))
			if files := filesNamed(fs, ".part"); step == 3 && len(files) != 2 {
				t.Fatalf("the folder has %v", files)
			}
		}
		p.Close()
		if files, _ := r.Usage(); files != len(filesNamed(fs, ".part")) {
			t.Errorf("after %d steps the folder has %v", steps, fs.Files("shard"))
		}
	}
	if openOn(t, fs.PowerCut(rng)).Digest() != peer.Digest() {
		t.Error("the replicas differ")
	}
}

var writeSample = flag.Bool("write-scrapes", false, "write the sample with scrapes; never replace that of a released format")

func TestTheSampleWithScrapesOpensWhole(t *testing.T) {
	const folder, factsFile = "testdata/scrapes", "testdata/scrapes.facts"
	if *writeSample {
		runs := minutes(2, 30, 130)
		runs[0].Source, runs[1].Source = model.NewSourceID(3, 0), model.NewSourceID(3, 1)
		runs = append(alike(seeded(), 9, minute, 1), runs...)
		s, err := store.Open(vfs.OS, folder+"/shard", store.Options{})
		must(t, err)
		s.Apply(runs)
		must(t, errors.Join(s.Flush(), os.WriteFile(factsFile, codec.AppendFacts(nil, runs), 0o644)))
	}
	encoded, err := os.ReadFile(factsFile)
	must(t, err)
	r := openOn(t, sampleDisk(t, folder))
	r.facts, err = new(codec.FactBuffer).Decode(encoded)
	must(t, err)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { r.t = t; r.verify(rand.New(rand.NewPCG(seed, 1)), origin) })
	}
	c := levelCheck{t: t, span: model.Span{From: origin, To: origin + model.Hour}, period: minute, hold: 2 * minute, unwanted: "z",
		levels: map[levelKey]*series.Level{}}
	c.run(r, []int32{9: -1, 10: -1}, r.facts)
}
