package raftgroup

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, dir string) *stores {
	t.Helper()
	s, err := openStores(dir, slog.New(slog.DiscardHandler))
	check(t, err)
	return s
}

func entryAt(index uint64) *raft.Log {
	return &raft.Log{Index: index, Term: 2, Data: bytes.Repeat([]byte{byte(index)}, 300)}
}

// fill gives a store enough entries for several pages, and returns them.
func fill(t *testing.T, s *stores) (entries []*raft.Log) {
	for index := range uint64(30) {
		entries = append(entries, entryAt(index+1))
	}
	check(t, errors.Join(s.log.SetUint64(termKey, 2), s.log.StoreLogs(entries)))
	return entries
}

// fillBolt is fill for a folder of the first releases.
func fillBolt(t *testing.T, dir string) (entries []*raft.Log) {
	check(t, os.Mkdir(dir, 0o700))
	old, err := openBolt(filepath.Join(dir, logName))
	check(t, err)
	var stored []*raft.Log
	for index := range uint64(30) {
		entries, stored = append(entries, entryAt(index+1)), append(stored, entryAt(index+1))
		stored[index].Extensions = checksum(entries[index])
	}
	check(t, errors.Join(old.SetUint64(termKey, 2), old.StoreLogs(stored), old.Close()))
	return entries
}

// mustGoOn checks that a store takes one more entry, and holds just these and that one after a restart.
func mustGoOn(t *testing.T, s *stores, dir string, entries []*raft.Log) {
	t.Helper()
	want := append(slices.Clone(entries), entryAt(uint64(len(entries)+1)))
	check(t, errors.Join(s.log.setNumber(termKey, 3), s.log.StoreLog(want[len(entries)]), s.log.Close()))
	s = mustOpen(t, dir)
	defer s.log.Close()
	term, _ := s.log.GetUint64(termKey)
	// Damage that does not show at one start may at the next, and then costs the whole store.
	got := s.log.whole().entries
	if _, err := os.Stat(dir + ".damaged"); err == nil && got == nil {
		return
	}
	if term != 3 || !reflect.DeepEqual(got, want) {
		t.Fatalf("it holds term %d, and %d entries that are not the %d written", term, len(got), len(want))
	}
}

// The links between pages lie near their beginnings. LACUNA_EVERY_BIT tries all bits there.
func TestFlippedBitCostsEntriesButNeverChangesOne(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "raft")
	path, entries := filepath.Join(dir, "raft.db"), fillBolt(t, dir)
	sound, err := os.ReadFile(path)
	check(t, err)
	var bits []int
	for page := 0; page < len(sound); page += os.Getpagesize() {
		for bit := 0; bit < 8*256 && !bytes.Equal(sound[page:page+16], make([]byte, 16)); bit++ {
			bits = append(bits, 8*page+bit)
		}
	}
	if os.Getenv("LACUNA_EVERY_BIT") == "" {
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(bits), reflect.Swapper(bits))
		bits = append(bits[:40], 8*bytes.Index(sound, entries[7].Data))
		for page := 2 * os.Getpagesize(); page < len(sound) && sound[page] != 0; page += os.Getpagesize() {
			bits = append(bits, 8*(page+15)+6, 8*(page+pageHeader+8)+1) // the overflow, and a branch's first child
		}
	}
	for _, bit := range bits {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		check(t, errors.Join(os.RemoveAll(dir+".damaged"), os.Remove(path), os.WriteFile(path, damaged, 0o600)))
		s := mustOpen(t, dir)
		kept := s.log.whole().entries
		if len(kept) > 0 && !reflect.DeepEqual(kept, entries[:len(kept)]) {
			t.Fatalf("bit %d changed an entry", bit)
		}
		mustGoOn(t, s, dir, kept)
	}
}

func TestFileThatBreaksWhileOpenIsWrittenAfresh(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*logStore) error{
		"refusing":  func(s *logStore) error { return s.file.Close() },
		"emptied":   func(s *logStore) error { return os.Truncate(s.path, 0) },
		"cut short": func(s *logStore) error { return os.Truncate(s.path, 2*int64(os.Getpagesize())) },
		"zeroed": func(s *logStore) error {
			return os.WriteFile(s.path, make([]byte, 1<<16), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "raft")
			s := mustOpen(t, dir)
			entries := fill(t, s)
			check(t, damage(s.log))
			mustGoOn(t, s, dir, entries)
			if _, err := os.Stat(dir + ".damaged"); err == nil {
				t.Error("the store was lost")
			}
		})
	}
}

func TestEntriesOfTheFirstVersionNeedNoChecksum(t *testing.T) {
	dir := t.TempDir()
	old, err := openBolt(filepath.Join(dir, "raft.db"))
	check(t, err)
	check(t, errors.Join(old.SetUint64(termKey, 2), old.StoreLog(entryAt(1)), old.Close()))
	s := mustOpen(t, dir)
	defer s.log.Close()
	if got := s.log.whole().entries; !reflect.DeepEqual(got, []*raft.Log{entryAt(1)}) {
		t.Errorf("it holds %v", got)
	}
}

// bbolt panics at these bits while it opens the file, with its lock held.
func TestDamageThatStopsTheOpeningLeavesNoLock(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "raft")
	path := filepath.Join(dir, "raft.db")
	fillBolt(t, dir)
	sound, err := os.ReadFile(path)
	check(t, err)
	for page := 2 * os.Getpagesize(); page < len(sound) && sound[page] != 0; page += os.Getpagesize() {
		for _, at := range []int{8, pageHeader + 10} { // the page's kind, and the length of its first key
			damaged := bytes.Clone(sound)
			damaged[page+at] ^= 1
			check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.WriteFile(path, damaged, 0o600)))
			check(t, mustOpen(t, dir).log.Close())
		}
	}
}

func TestADiskThatTakesNoFileHasDamagedNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "raft")
	s := mustOpen(t, dir)
	entries := fill(t, s)
	obstacle := filepath.Join(dir, "snapshots", "permTest") // the name of the library's trial file
	check(t, errors.Join(s.log.Close(), os.Mkdir(obstacle, 0o700)))
	if _, err := openStores(dir, slog.New(slog.DiscardHandler)); !errors.Is(err, errUnwritable) {
		t.Fatalf("the start gives %v", err)
	}
	check(t, os.Remove(obstacle))
	s = mustOpen(t, dir)
	defer s.log.Close()
	if last := s.position().Last.Index; last != uint64(len(entries)) {
		t.Errorf("the log ends at %d", last)
	}
}
