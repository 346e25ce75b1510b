package store_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// ballast is floats that make each day's files large.
func ballast(rng *rand.Rand) model.Fact {
	const period = 1500
	f := model.Fact{Source: model.NewSourceID(0, 1000), Period: period, Step: period, Epoch: origin, Seq: 1, Time: origin}
	for range days * model.Day / period {
		f.Values = append(f.Values, rng.Float64())
	}
	return f
}

func TestADayComesAsFilesAlthoughTheTakerHasSomeOfIt(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, rng *rand.Rand) {
		truth, heavy := histories(rng, 4), ballast(rng)
		giver, taker := newReplica(t), newReplica(t)
		giver.feed(rng, append(facttest.Scatter(rng, truth), heavy))
		must(t, giver.Flush())
		own := facttest.Scatter(rng, truth)
		taker.feed(rng, own[:len(own)/2])
		for p := taker.NewPull(); p.Request() != nil; {
			reply, err := giver.Give(p.Request())
			must(t, err)
			facts, err := p.Take(reply)
			must(t, err)
			for _, f := range facts {
				if f.Source == heavy.Source {
					t.Fatalf("%d readings came as a fact", f.Len())
				}
			}
			taker.Apply(facts)
		}
		taker.facts = append(taker.facts, giver.facts...)
		taker.verify(rng, origin)
		must(t, taker.Flush())
		taker.Close()
		indexes, _ := filepath.Glob(filepath.Join(taker.dir, "index-*"))
		for _, path := range indexes {
			must(t, os.Remove(path))
		}
		taker.open()
		taker.verify(rng, origin)
	})
}

// takeFiles pulls until the first error, and drops the facts that come one by one.
func (r *replica) takeFiles(from *replica) error {
	p := r.NewPull()
	defer p.Close()
	for p.Request() != nil {
		reply, err := from.Give(p.Request())
		must(r.t, err)
		if _, err := p.Take(reply); err != nil {
			return err
		}
	}
	return nil
}

// The giver has the ballast and half of the other facts, so the taker's files are the last copy of some.
func TestATakersOwnFactsSurviveAPowerCutAtEveryStepOfTakingFiles(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, rng *rand.Rand) {
		truth, before := histories(rng, 4), memfs.New()
		own, theirs := facttest.Scatter(rng, truth), facttest.Scatter(rng, truth)
		own = own[:len(own)/3]
		giver, taker := openOn(t, memfs.New()), openOn(t, before)
		giver.Apply(append(theirs[:len(theirs)/2], ballast(rng)))
		must(t, giver.Flush())
		for facts := range slices.Chunk(own, len(own)/2+1) {
			must(t, taker.doChores())
			taker.Apply(facts)
			must(t, taker.Flush())
		}
		whole := openOn(t, before.Clone())
		whole.pull(giver)
		errPower := errors.New("the power is off")
		for fuse, left := 0, -1; left < 0; fuse++ {
			fs := before.Clone()
			r := openOn(t, fs)
			left = fuse
			fs.SetFault(func(op memfs.Op, _ string) error {
				if op != memfs.OpRead {
					if left--; left < 0 {
						return errPower
					}
				}
				return nil
			})
			isGone := func(name string) bool { return len(filesNamed(fs, name)) == 0 }
			err := r.takeFiles(giver)
			if left >= 0 && (err != nil || !slices.ContainsFunc(filesNamed(before, ".part"), isGone)) {
				t.Fatalf("with the power on, none of the taker's files was replaced: %v", err)
			}
			fs = fs.PowerCut(rng)
			checkIndex(t, fs)
			r = openOn(t, fs)
			for i := range own {
				if news, err := r.Check(&own[i]); news || err != nil {
					t.Fatalf("with the power cut at step %d, fact %d is lost: %v", fuse, i, err)
				}
			}
			if r.pull(giver); r.Digest() != whole.Digest() {
				t.Fatalf("with the power cut at step %d, the next pull is not whole", fuse)
			}
		}
	})
}

func TestAFileThatIsDamagedOnItsWayIsNotInstalled(t *testing.T) {
	for _, readings := range []int{1000, 86_400} { // it waits in memory, or on the disk
		rng, fs := seeded(), memfs.New()
		r, peer := openOn(t, fs), openOn(t, memfs.New())
		f := model.Fact{Source: 1, Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin}
		for range readings {
			f.Values = append(f.Values, rng.NormFloat64())
		}
		peer.save(f)
		p := r.NewPull()
		var refused error
		for refused == nil && p.Request() != nil {
			reply, err := peer.Give(p.Request())
			if must(t, err); store.FileBytesAsked(p.Request()) > 0 {
				reply[len(reply)/2] ^= 1
			}
			_, refused = p.Take(reply)
		}
		if p.Close(); refused == nil || len(filesNamed(fs, ".part")) > 0 {
			t.Errorf("%d readings: got %v, and the folder has %v", readings, refused, fs.Files("shard"))
		}
	}
}
