package store_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// jittery returns runs of two metrics of four machines. Each machine reads both at once, or else each at times of its own.
func jittery(atOnce bool) (facts []model.Fact) {
	const period = 600_000
	for i := range uint32(8) {
		metric, machine := i/4, i%4
		rng := rand.New(rand.NewPCG(uint64(map[bool]uint32{true: machine, false: i}[atOnce]), 1))
		f := model.Fact{Source: model.NewSourceID(metric, machine), Period: period, Step: period, Epoch: origin, Seq: 1}
		for slot := range int64(20) {
			f.Times, f.Values = append(f.Times, origin+slot*period+rng.Int64N(60_000)), append(f.Values, float64(rng.IntN(9)))
		}
		f.Time = f.Times[0]
		facts = append(facts, f)
	}
	return facts
}

// Groups share records of jitter.
func TestDamageToSharedBytesJustAfterAScanIsNeverServed(t *testing.T) {
	t.Parallel()
	rng, sound := rand.New(rand.NewPCG(1, 1)), memfs.New()
	peer, unshared := openOn(t, sound), openOn(t, memfs.New())
	peer.add(jittery(true)...)
	unshared.add(jittery(false)...)
	must(t, errors.Join(peer.Flush(), unshared.Flush()))
	_, size := peer.Usage()
	if _, other := unshared.Usage(); other < size+100 {
		t.Fatalf("nothing is shared: %d bytes beside %d", size, other)
	}
	grid, readings := facttest.Grid{From: origin + 30_000, To: origin + model.Day, Step: model.Hour}, peer.readings(model.Always)
	all, _ := peer.everything()
	for at := range size {
		fs := sound.Clone()
		r := openOn(t, fs)
		scan, err := r.Read(r.Sources(), model.Always)
		must(t, err)
		r.verifyFold(rng, scan, grid, tile.Sum, readings)
		must(t, fs.Damage(filesNamed(fs, ".part")[0], func(data []byte) []byte {
			data[at] ^= 1 << rng.IntN(8)
			return data
		}))
		r.mayRefuse = true
		r.verifyFold(rng, scan, grid, tile.Stat(at%5), readings)
		for i, want := range readings {
			if runs, err := scan.Runs(i, model.Always); !r.refused(err) && !slices.Equal(facttest.Readings(runs, model.Always), want) {
				t.Fatalf("with byte %d damaged, source %d has other readings", at, i)
			}
		}
		scan.Close()
		if err := r.Scrub(func(int) error { return nil }); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("with byte %d of %d damaged, the scrub gave %v", at, size, err)
		}
		_, err = r.Salvage()
		must(t, err)
		r.pull(peer)
		if got, _ := r.everything(); !slices.Equal(got, all) {
			t.Fatalf("with byte %d damaged, the repair is not whole", at)
		}
		if kept, err := r.DropDamaged(); len(kept) > 0 || err != nil {
			t.Fatalf("with byte %d damaged, %v stay after the repair: %v", at, kept, err)
		}
	}
}
