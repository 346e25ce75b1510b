package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// history returns revisions 1 to n. Each after the first adds a metric.
func history(cluster string, n int) []inventory.Record {
	records := []inventory.Record{inventory.Found(cluster, []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 0).Encode()}
	for revision := 2; revision <= n; revision++ {
		records = append(records, (&inventory.Change{Revision: uint64(revision), Change: catalog.Change{Metrics: []string{fmt.Sprint(revision)}}}).Encode())
	}
	return records
}

func open(t *testing.T, fs vfs.FS) *Ledger {
	t.Helper()
	l, err := Open(fs, "/inventory", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if s := l.Current(); s.Revision > 0 && len(s.Metrics()) != int(s.Revision)-1 {
		t.Fatalf("revision %d has %d metrics", s.Revision, len(s.Metrics()))
	}
	return l
}

func take(t *testing.T, l *Ledger, records ...inventory.Record) {
	t.Helper()
	if err := l.Take(records...); err != nil {
		t.Fatal(err)
	}
}

func TestWhatIsDurableSurvivesFailuresAndPowerCuts(t *testing.T) {
	records := history("x", 30)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := memfs.New()
		l := open(t, fs)
		for i := range records {
			fs.SetFault(func(memfs.Op, string) error {
				if random.IntN(8) == 0 {
					return errors.New("the disk failed")
				}
				return nil
			})
			err := l.Take(records[:i+1]...)
			if saved := l.Durable() == uint64(i+1); saved && err != nil || !saved && !errors.Is(err, ErrUnsaved) {
				t.Fatalf("seed %d: revision %d of %d is durable, and Take returned %v", seed, l.Durable(), i+1, err)
			}
			if random.IntN(2) == 0 {
				l.Tidy()
			}
			if l.Current().Revision != uint64(i+1) {
				t.Fatalf("seed %d: a failing disk held up revision %d", seed, i+1)
			}
			cut := fs.PowerCut(random)
			after := open(t, cut)
			if after.Current().Revision < l.Durable() {
				t.Fatalf("seed %d: revision %d was durable, and %d is left", seed, l.Durable(), after.Current().Revision)
			}
			if random.IntN(4) == 0 {
				fs, l = cut, after
			}
		}
		fs.SetFault(nil)
		if l.Tidy(); l.Durable() != l.Current().Revision {
			t.Fatalf("seed %d: the ledger did not recover with its disk", seed)
		}
	}
}

func TestDamageLeavesAnEarlierRevision(t *testing.T) {
	fs := memfs.New()
	take(t, open(t, fs), history("x", 4)...)
	data, _ := vfs.ReadFile(fs, "/inventory/ledger")
	for i := 0; i < len(data); i += 7 {
		damaged := fs.Clone()
		if err := damaged.Damage("/inventory/ledger", func(b []byte) []byte { b[i] ^= 4; return b }); err != nil {
			t.Fatal(err)
		}
		if open(t, damaged).Current().Revision == 4 {
			t.Fatalf("damage to byte %d went unnoticed", i)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	record := history("x", 1)[0]
	record[4]++
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], crc32.MakeTable(crc32.Castagnoli)))
	fs := memfs.New()
	open(t, fs)
	if err := vfs.WriteFile(fs, "/inventory/ledger", AppendRecords([]byte(magic), []inventory.Record{record})); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, "/inventory", slog.New(slog.DiscardHandler)); !errors.Is(err, inventory.ErrNewerFormat) {
		t.Fatal(err)
	}
}

func TestCopyCatchesUpFromAnyRevision(t *testing.T) {
	const n = keptRecords + 10
	records := history("x", n)
	fs := memfs.New()
	source := open(t, fs)
	take(t, source, records[:n-5]...)
	source.Tidy()
	take(t, source, records[n-5:]...)
	if again := open(t, fs); again.Durable() != n || again.file.records != 5 {
		t.Fatalf("after tidying: revision %d, %d records", again.Durable(), again.file.records)
	}
	if source.At(n-1).Revision != n-1 || source.At(n+1) != nil || source.At(5) != nil {
		t.Error("At returns the wrong snapshots")
	}
	for _, from := range []int{0, 3, n - 1, n} {
		fs := memfs.New()
		l := open(t, fs)
		take(t, l, records[:from]...)
		take(t, l, source.Since(uint64(from))...)
		if !reflect.DeepEqual(open(t, fs).Current().Whole(), source.Current().Whole()) {
			t.Errorf("a copy from revision %d differs", from)
		}
	}
	l := open(t, memfs.New())
	if take(t, l, history("y", 1)...); !errors.Is(l.Take(records[2]), ErrGap) || l.Take(source.Whole()...) == nil {
		t.Error("a ledger took a record that does not follow its own")
	}
}

func FuzzSplitRecords(f *testing.F) {
	f.Add(AppendRecords(nil, history("x", 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := SplitRecords(data)
		if again := AppendRecords(nil, records); string(again) != string(data[:len(again)]) || (err == nil) != (len(again) == len(data)) {
			t.Fatalf("%d of %d bytes read, error %v", len(again), len(data), err)
		}
	})
}

func TestLargeChangesAreKeptForLessLongThanSmallOnes(t *testing.T) {
	l := open(t, memfs.New())
	take(t, l, history("x", 1)...)
	add := func(machines int) {
		c := l.Current().Next()
		for i := range machines {
			if i%catalog.SliceSize == 0 {
				c.Slices = append(c.Slices, catalog.SlicePlan{Site: "ayr"})
			}
			c.LastMachine++
			slice := uint32(len(l.Current().Slices()) + len(c.Slices) - 1)
			c.Machines = append(c.Machines, &catalog.Machine{ID: c.LastMachine, Slice: slice, Name: fmt.Sprint(c.LastMachine), Site: "ayr"})
		}
		take(t, l, c.Encode())
	}
	add(100_000)
	for range 30 {
		add(1024)
	}
	large := l.Current().Revision
	if l.At(large-25) != nil || l.At(large-10) == nil {
		t.Error("of 30 changes that each copy the whole index, 10 to 25 should be kept")
	}
	for range 100 {
		add(1)
	}
	if l.At(large) == nil {
		t.Error("small changes pushed a snapshot out")
	}
}

func TestAFullDiskKeepsWhatItHasAndTakesSmallChanges(t *testing.T) {
	records, fs := history("x", 5), memfs.New()
	l := open(t, fs)
	take(t, l, records[:3]...)
	full := fs.Clone()
	full.SetRoom(0)
	if durable := open(t, full).Durable(); durable != 3 {
		t.Errorf("after a start on a full disk, revision %d is durable", durable)
	}
	l.Tidy()
	// The disk is full until the spare file is removed.
	spare := "/inventory/ledger.spare"
	if _, err := vfs.ReadFile(fs, spare); err != nil {
		t.Fatal(err)
	}
	freed := false
	fs.SetFault(func(op memfs.Op, name string) error {
		if freed = freed || name == spare; !freed && op == memfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := l.Take(records...); !errors.Is(err, ErrUnsaved) {
		t.Fatalf("got %v", err)
	}
	if l.Tidy(); l.Durable() != 5 || l.Unsaved() != nil {
		t.Errorf("the spare room saved revision %d: %v", l.Durable(), l.Unsaved())
	}
}

func TestAnotherHistoryIsRefused(t *testing.T) {
	grow := func(l *Ledger, branch uint64) {
		c := l.Current().Next()
		l.Current().Stamp(c, branch)
		take(t, l, c.Encode())
	}
	ours, theirs := open(t, memfs.New()), open(t, memfs.New())
	for _, l := range []*Ledger{ours, theirs} {
		take(t, l, history("x", 1)...)
		grow(l, 1)
	}
	grow(ours, 1)
	grow(theirs, 2)
	grow(theirs, 2)
	for _, records := range [][]inventory.Record{theirs.Since(3), theirs.Whole()} {
		if err := ours.Take(records...); !errors.Is(err, inventory.ErrForked) {
			t.Errorf("got %v", err)
		}
	}
}

func TestForgottenSnapshotsLeaveTheLaterOnesAndTheRecords(t *testing.T) {
	l := open(t, memfs.New())
	records := history("x", 6)
	take(t, l, records[:5]...)
	l.ForgetBefore(9)
	l.ForgetBefore(4)
	take(t, l, records[5])
	if l.At(3) != nil || l.At(4).Revision != 4 || l.At(6) != l.Current() || len(l.Since(1)) != 5 {
		t.Errorf("revision 3 is %v, and %d records follow the first", l.At(3), len(l.Since(1)))
	}
}
