package store_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func TestWhatComesInTheMiddleOfAMergeCostsNoScrape(t *testing.T) {
	runs := minutes(6, 120, 400)
	peer, before := openOn(t, memfs.New()), memfs.New()
	peer.save(sliced(runs, 5, 400)...)
	first := openOn(t, before)
	first.save(sliced(runs, 0, 4)...)
	first.save(sliced(runs, 4, 10)...)
	salvage := func(file int) func(*replica, *memfs.FS) {
		return func(r *replica, fs *memfs.FS) {
			must(r.t, fs.Damage(filesNamed(before, ".part")[file], func(data []byte) []byte { data[len(data)/2]++; return data }))
			if err := r.Scrub(func(int) error { return nil }); !errors.Is(err, store.ErrDamaged) {
				r.t.Fatalf("the scrub gave %v", err)
			}
			_, err := r.Salvage()
			must(r.t, err)
			r.pull(first)
		}
	}
	for name, c := range map[string]struct {
		kept int64
		do   func(*replica, *memfs.FS)
	}{
		"an index":               {origin, func(r *replica, _ *memfs.FS) { must(r.t, r.doChores()) }},
		"a peer's file":          {origin, func(r *replica, _ *memfs.FS) { r.pull(peer) }},
		"a salvage of the older": {origin, salvage(0)},
		"a salvage of the newer": {origin, salvage(1)},
		"an expiry":              {origin + model.Day, func(r *replica, _ *memfs.FS) { must(r.t, r.Expire(origin+model.Day, nil)) }},
		"a move away and back": {origin, func(r *replica, fs *memfs.FS) {
			r.Close()
			must(r.t, fs.RemoveAll("shard"))
			*r = *openOn(r.t.(*testing.T), fs)
			for minute := range 4 { // one of these has the name of the merge's file
				r.save(sliced(runs, minute, minute+1)...)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := before.Clone()
			r := openOn(t, fs)
			r.facts = sliced(runs, 0, 10)
			came := false
			_, err := r.Compact(1)
			if files, _ := r.Usage(); err != nil || files != 2 {
				t.Fatalf("there are %d files to merge: %v", files, err)
			}
			_, err = r.CompactWhile(model.Day, sync.OnceValue(func() error {
				c.do(r, fs)
				came = true
				return nil
			}))
			if files, _ := r.Usage(); !came || err != nil && !errors.Is(err, store.ErrClosed) || files != len(filesNamed(fs, ".part"))-len(filesNamed(fs, ".damaged")) {
				t.Fatalf("the merge gave %v, and left %v", err, fs.Files("shard"))
			}
			r.verify(seeded(), c.kept)
			must(t, r.Flush())
			fs = fs.PowerCut(seeded())
			checkIndex(t, fs)
			r.Shard = openOn(t, fs).Shard
			r.verify(seeded(), c.kept)
		})
	}
}

// largeGiver has a file that is too large to wait in memory. It lacks the first of the facts that it returns.
func largeGiver(t *testing.T) (*replica, []model.Fact) {
	rng, giver, runs := seeded(), openOn(t, memfs.New()), minutes(1, 9, 20)
	f := model.Fact{Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin}
	for range 86_400 {
		f.Values = append(f.Values, rng.NormFloat64())
	}
	for f.Source = range 50 {
		giver.Apply([]model.Fact{f})
	}
	giver.save(runs[0].Slice(5, 20))
	return giver, []model.Fact{runs[0].Slice(0, 5), runs[0].Slice(5, 10)}
}

// keeps demands a target's scrapes, and that the next pull makes it whole.
func (r *replica) keeps(when string, own []model.Fact, giver, whole *replica) {
	reader, err := r.Read([]model.SourceID{own[0].Source}, model.Span{From: origin, To: origin + 10*minute})
	must(r.t, err)
	runs, err := reader.Runs(0, reader.Span()) // which checks the digests
	reader.Close()
	if err != nil || len(scrapedIn(runs, model.Always)) != 10 {
		r.t.Fatalf("%s, scrapes are lost: %v", when, err)
	}
	if r.pull(giver); r.Digest() != whole.Digest() {
		r.t.Fatalf("%s, the next pull is not whole", when)
	}
}

func TestALargePullSurvivesAPowerCutAtEveryStepAndAFullDisk(t *testing.T) {
	t.Parallel()
	giver, own := largeGiver(t)
	whole, before, rng := newReplica(t), memfs.New(), seeded()
	whole.save(own...)
	openOn(t, before).save(own...)
	whole.pull(giver)
	onDisk, _ := filepath.Glob(filepath.Join(whole.dir, "*.part"))
	if files, size := whole.Usage(); files != len(onDisk) || size < 32<<20 {
		t.Fatalf("a real disk has %v, for %d files of %d bytes", onDisk, files, size)
	}
	for fuse, left := 0, -1; left < 0; fuse++ {
		fs, last := before.Clone(), memfs.OpRead
		r := openOn(t, fs)
		left = fuse
		fs.SetFault(func(op memfs.Op, _ string) error {
			if op == memfs.OpRead {
				return nil
			}
			if op != last || op != memfs.OpWrite { // a file's pieces are one step
				left--
			}
			if last = op; left < 0 {
				return errors.New("the power is off")
			}
			return nil
		})
		if err := r.takeFiles(giver); left >= 0 {
			must(t, err)
		}
		openOn(t, fs.PowerCut(rng)).keeps(fmt.Sprint("with the power cut at step ", fuse), own, giver, whole)
	}
	_, size := giver.Usage()
	for _, room := range []int64{0, size / 2, size} {
		fs := before.Clone()
		r := openOn(t, fs)
		fs.SetRoom(room)
		if err := r.takeFiles(giver); err == nil || len(filesNamed(fs, ".part")) != 1 {
			t.Fatalf("with room for %d bytes, the pull gave %v, and left %v", room, err, fs.Files("shard"))
		}
		fs.SetRoom(-1)
		r.keeps(fmt.Sprint("with room for ", room), own, giver, whole)
	}
}
