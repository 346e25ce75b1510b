package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) (*Log, []string) {
	t.Helper()
	l, records, err := Open(fs, "log")
	must(t, err)
	var texts []string
	for _, r := range records {
		texts = append(texts, string(r))
	}
	return l, texts
}

func write(t testing.TB, l *Log, records ...string) {
	t.Helper()
	for _, r := range records {
		l.Append([]byte(r))
		_, err := l.Sync()
		must(t, err)
	}
}

// TestFailuresAtEveryOperation fails a few operations from the nth on, or all of them, and then
// cuts the power. What is read must be a run of the records that includes all durable ones.
func TestFailuresAtEveryOperation(t *testing.T) {
	for seed := range uint64(3000) {
		random, fs := rand.New(rand.NewPCG(seed, 1)), memfs.New()
		l, _ := open(t, fs)
		ops, first, count := 0, int(seed%100), []int{1, 3, 1000}[random.IntN(3)]
		fs.SetFault(func(memfs.Op, string) error {
			if ops++; ops > first && ops <= first+count {
				return syscall.EIO
			}
			return nil
		})
		var all []string
		var dropped, durable Position
		for i := range 16 {
			all = append(all, fmt.Sprint("record ", i))
			l.Append([]byte("record "), fmt.Append(nil, i))
			switch random.IntN(6) {
			case 0:
				if number, err := l.Rotate(); err == nil && random.IntN(2) == 0 {
					dropped = durable
					_ = l.DropBefore(number) // it may be made to fail
				}
			case 1:
				_ = l.NoteLength()
			default:
				durable, _ = l.Sync()
			}
		}
		after := fs.PowerCut(random)
		l, got := open(t, after)
		if l.Damage() != nil {
			t.Fatalf("seed %d: an unfinished write passed for damage: %v", seed, l.Damage())
		}
		from := int(dropped)
		if len(got) > 0 {
			from = slices.Index(all, got[0])
		}
		if from > int(dropped) || from+len(got) < int(durable) || !slices.Equal(got, all[from:from+len(got)]) {
			t.Fatalf("seed %d: records %d to %d were durable, but got %q", seed, dropped, durable, got)
		}
		write(t, l, "more")
		if l, again := open(t, after.PowerCut(random)); l.Damage() != nil || !slices.Equal(again, append(got, "more")) {
			t.Fatalf("seed %d: after %q, the next life read %q, %v", seed, got, again, l.Damage())
		}
	}
}

func TestDamageNeverPassesForAnUnfinishedWrite(t *testing.T) {
	fs := memfs.New()
	l, _ := open(t, fs)
	want := []string{"one", "two", "three", "four"}
	write(t, l, want[:2]...)
	_, err := l.Rotate()
	must(t, err)
	write(t, l, want[2:]...)
	killed := fs.Clone()
	must(t, l.Close())

	try := func(disk *memfs.FS, what, name string, edit func([]byte) []byte) {
		disk = disk.Clone()
		must(t, disk.Damage(name, edit))
		if l, got := open(t, disk); l.Damage() == nil && !slices.Equal(got, want) {
			t.Errorf("%s %s: read %q and saw no damage", name, what, got)
		}
	}
	for _, name := range fs.Files("log") {
		data, err := vfs.ReadFile(fs, name)
		must(t, err)
		for i := range data {
			try(killed, fmt.Sprint("flipped at ", i), name, func(b []byte) []byte { b[i] ^= 1 << (i % 8); return b })
			try(fs, fmt.Sprint("cut at ", i), name, func(b []byte) []byte { return b[:i] })
		}
		disk := fs.Clone()
		must(t, disk.RemoveAll(name))
		if l, _ := open(t, disk); l.Damage() == nil {
			t.Errorf("the loss of %s went unnoticed", name)
		}
	}
}

func TestDamageIsRememberedUntilDroppedAndThenSetAside(t *testing.T) {
	fs := memfs.New()
	l, _ := open(t, fs)
	write(t, l, "one", "two")
	must(t, fs.Damage("log/"+segmentName(1), func(b []byte) []byte { b[segmentHeader+frameHeader]++; return b }))
	l, _ = open(t, fs)
	write(t, l, "three")
	l, got := open(t, fs)
	if l.Damage() == nil || !slices.Equal(got, []string{"two", "three"}) {
		t.Fatalf("got %q, %v", got, l.Damage())
	}
	number, err := l.Rotate()
	must(t, errors.Join(err, l.DropBefore(number)))
	if l, _ = open(t, fs); l.Damage() != nil || len(fs.Files("log/damaged")) != 2 {
		t.Fatalf("got %v, with %q", l.Damage(), fs.Files("log"))
	}
	must(t, l.DiscardDamaged())
	if left := fs.Files("log/damaged"); len(left) > 0 {
		t.Fatal(left)
	}
}

// The bytes of a failed sync can be read by the next process, but no sync will ever save them.
func TestRecordsOfAFailedSyncAreWrittenAgainAfterARestart(t *testing.T) {
	fs := memfs.New()
	l, _ := open(t, fs)
	write(t, l, "one")
	fs.SetFault(func(op memfs.Op, _ string) error { return map[memfs.Op]error{memfs.OpSync: syscall.EIO}[op] })
	l.Append([]byte("two"))
	if _, err := l.Sync(); err == nil {
		t.Fatal("the sync did not fail")
	}
	fs.SetFault(nil)
	l, _ = open(t, fs)
	write(t, l, "three")
	l, got := open(t, fs.PowerCut(rand.New(rand.NewPCG(1, 1))))
	if l.Damage() != nil || !slices.Equal(got, []string{"one", "two", "three"}) {
		t.Fatalf("got %q, %v", got, l.Damage())
	}
}

// On a real disk, records take the place of the padding, and outlive the process without a Close.
func TestRecordsReplaceThePadding(t *testing.T) {
	t.Chdir(t.TempDir())
	l, _ := open(t, vfs.OS)
	defer l.Close()
	var want []string
	for _, size := range []int{1, leastPadding / 2, leastPadding/2 - 90, 9, 3 * leastPadding, 1, 1} {
		want = append(want, strings.Repeat("x", size)+"\x00")
		write(t, l, want[len(want)-1])
		if again, got := open(t, vfs.OS); again.Damage() != nil || !slices.Equal(got, want) {
			t.Fatalf("of %d records, %d are read: %v", len(want), len(got), again.Damage())
		}
	}
	data, err := vfs.ReadFile(vfs.OS, l.path(segmentName(1)))
	if must(t, err); int64(len(data)) < l.offset+leastPadding {
		t.Errorf("the segment has %d bytes, for %d of frames", len(data), l.offset)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fs := memfs.New()
	must(t, fs.MkdirAll("log"))
	b := le.AppendUint32([]byte(manifestMagic), Version+1)
	must(t, vfs.WriteFile(fs, "log/"+manifestName, le.AppendUint32(b, codec.Checksum(b))))
	if _, _, err := Open(fs, "log"); !errors.Is(err, ErrVersion) {
		t.Fatal(err)
	}
}

func FuzzOpen(f *testing.F) {
	fs := memfs.New()
	l, _ := open(f, fs)
	write(f, l, "one", "two")
	segment, _ := vfs.ReadFile(fs, "log/"+segmentName(1))
	f.Add(l.manifest.encode()[8:25], segment)
	f.Fuzz(func(t *testing.T, manifest, segment []byte) {
		fs := memfs.New()
		must(t, fs.MkdirAll("log"))
		must(t, vfs.WriteFile(fs, "log/"+manifestName, wrap(manifestMagic, manifest)))
		must(t, vfs.WriteFile(fs, "log/"+segmentName(1), segment))
		if _, _, err := Open(fs, "log"); err != nil && !errors.Is(err, ErrVersion) {
			t.Fatal(err)
		}
		appendRecords(nil, segment)
	})
}
