package store_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func flushed(t *testing.T) (*replica, *memfs.FS, *rand.Rand) {
	rng, fs := rand.New(rand.NewPCG(1, 1)), memfs.New()
	r := openOn(t, fs)
	r.facts = facttest.Scatter(rng, histories(rng, 5))
	r.Apply(r.facts)
	must(t, r.Flush())
	return r, fs, rng
}

func failReads(fs *memfs.FS, text string) {
	fs.SetFault(func(op memfs.Op, name string) error {
		if op == memfs.OpRead && strings.Contains(name, text) {
			return syscall.EIO
		}
		return nil
	})
}

func scrub(r *replica) error { return r.Scrub(func(int) error { return nil }) }

func TestAFailedReadIsNoDamage(t *testing.T) {
	for _, failing := range []string{"", ".part", "manifest"} {
		r, fs, rng := flushed(t)
		failReads(fs, failing)
		if err := scrub(r); !errors.Is(err, syscall.EIO) || r.Damage() != nil {
			t.Fatalf("with %q failing, the scrub gave %v, and the damage is %v", failing, err, r.Damage())
		}
		again, err := store.Open(fs, "shard", store.Options{})
		must(t, err)
		if _, err := again.Check(&r.facts[0]); !errors.Is(err, syscall.EIO) || !again.Unopened() || again.Damage() != nil {
			t.Errorf("with %q failing, a shard that was opened meanwhile gave %v, and the damage is %v", failing, err, again.Damage())
		}
		if _, err := again.Read([]model.SourceID{r.facts[0].Source}, model.Always); !errors.Is(err, syscall.EIO) {
			t.Errorf("with %q failing, a read of that shard gave %v", failing, err)
		}
		again.Close()
		if _, err := r.Salvage(); err == nil || len(filesNamed(fs, ".damaged")) > 0 {
			t.Errorf("with %q failing, a salvage gave %v, and left %v", failing, err, fs.Files("shard"))
		}
		fs.SetFault(nil)
		r.verify(rng, origin)
		if days, err := r.Salvage(); err != nil || days == nil || len(days) > 0 {
			t.Errorf("a salvage of sound files gave %v, %v", days, err)
		}
	}
}

func TestAFileThatWasSetAsideOutlastsTheLastOtherCopy(t *testing.T) {
	r, fs, rng := flushed(t)
	must(t, fs.RemoveAll("shard/manifest"))
	r.Close()
	var err error
	r.Shard, err = store.Open(fs, "shard", store.Options{})
	must(t, err)
	_, err = r.Salvage()
	must(t, err)
	if kept, err := r.DropDamaged(); err != nil || len(kept) == 0 {
		t.Fatalf("it kept %v: %v", kept, err)
	}
	r.Close()
	r.Shard = openOn(t, fs).Shard
	r.verify(rng, origin)
	if kept, err := r.DropDamaged(); err != nil || len(kept)+len(filesNamed(fs, ".damaged")) > 0 {
		t.Errorf("with all its facts back, it kept %v: %v", kept, err)
	}
}

func TestAShardThatCouldNotBeOpenedKeepsWhatItWasGivenMeanwhile(t *testing.T) {
	r, fs, rng := flushed(t)
	r.Close()
	failReads(fs, ".part")
	var err error
	r.Shard, err = store.Open(fs, "shard", store.Options{})
	must(t, err)
	r.Apply(r.facts[:len(r.facts)/2]) // as its owner's log repeats them
	if r.Reread(true) == nil || r.Flush() == nil {
		t.Fatal("it works without its files")
	}
	fs.SetFault(nil)
	must(t, r.Reread(false))
	must(t, r.Flush())
	r.verify(rng, origin)
}

func TestEveryFaultOfTheDiskLeavesAShardUnopened(t *testing.T) {
	r, fs, _ := flushed(t)
	r.Close()
	for failure, opens := range map[syscall.Errno]bool{syscall.EBADMSG: true, syscall.ESTALE: true, syscall.EACCES: false} {
		fs.SetFault(func(op memfs.Op, name string) error {
			if op == memfs.OpRead && strings.HasSuffix(name, ".part") {
				return failure
			}
			return nil
		})
		if s, err := store.Open(fs, "shard", store.Options{}); opens != (err == nil && s.Unopened()) {
			t.Errorf("with reads that give %q, opening gave %v", failure, err)
		}
	}
}

func TestAFileIsNotSetAsideOnAnEarlierWord(t *testing.T) {
	r, fs, _ := flushed(t)
	r.Close()
	failReads(fs, ".part")
	s, err := store.Open(fs, "shard", store.Options{})
	must(t, err)
	defer s.Close()
	var first string
	fs.SetFault(func(op memfs.Op, name string) error {
		if op != memfs.OpRead || !strings.HasSuffix(name, ".part") {
			return nil
		}
		first = cmp.Or(first, name)
		return syscall.EIO
	})
	if s.Reread(true) == nil || !s.Unopened() {
		t.Fatal("it has given up several files at once")
	}
	failReads(fs, first) // the others are back, and the peers may be gone by then
	if err := s.Reread(false); !s.Unopened() {
		t.Fatalf("it has given the file up: %v", err)
	}
	if err := s.Reread(true); s.Damage() == nil {
		t.Errorf("it keeps the file: %v", err)
	}
}
