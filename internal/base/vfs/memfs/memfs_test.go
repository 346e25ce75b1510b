package memfs

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, f vfs.File, text string) {
	t.Helper()
	_, err := f.Write([]byte(text))
	must(t, err)
}

// outcomes returns every content that a file was seen to have after a power cut.
func outcomes(m *FS, name string) []string {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		data, err := vfs.ReadFile(m.PowerCut(rand.New(rand.NewPCG(seed, 0))), name)
		if err != nil {
			data = []byte("absent")
		}
		seen[string(data)] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestPowerCutKeepsTheSyncedAndSomeOfTheRest(t *testing.T) {
	m := New()
	f, err := m.Create("a")
	must(t, err)
	write(t, f, "old")
	must(t, f.Sync())
	if got := outcomes(m, "a"); !slices.Equal(got, []string{"absent", "old"}) {
		t.Errorf("before the folder is synced: %q", got)
	}
	must(t, m.SyncDir("."))
	write(t, f, "new")
	got := outcomes(m, "a")
	for _, want := range []string{"old", "oldn", "oldnew", "old\x00ew"} {
		if !slices.Contains(got, want) {
			t.Errorf("%q is not among %q", want, got)
		}
	}
	if slices.ContainsFunc(got, func(s string) bool { return !strings.HasPrefix(s, "old") }) {
		t.Errorf("synced bytes were lost: %q", got)
	}
}

func TestRenameIsAtomic(t *testing.T) {
	m := New()
	must(t, vfs.WriteFile(m, "a", []byte("old")))
	m.SetFault(func(op Op, _ string) error {
		if op == OpSyncDir {
			return syscall.EIO
		}
		return nil
	})
	if err := vfs.WriteFile(m, "a", []byte("new")); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	if got := outcomes(m, "a"); !slices.Equal(got, []string{"new", "old"}) {
		t.Errorf("got %q", got)
	}
}

func TestFailedSyncLosesBytesForGood(t *testing.T) {
	m := New()
	f, err := m.Create("a")
	must(t, errors.Join(err, m.SyncDir(".")))
	write(t, f, "xy")
	m.SetFault(func(Op, string) error { return syscall.EIO })
	if f.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	m.SetFault(nil)
	must(t, f.Sync())
	if got := outcomes(m, "a"); !slices.Equal(got, []string{"\x00\x00"}) {
		t.Errorf("got %q", got)
	}
}

func TestFullDisk(t *testing.T) {
	m := New()
	m.SetRoom(2)
	if err := vfs.WriteFile(m, "a", []byte("abc")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	m.SetRoom(-1)
	must(t, vfs.WriteFile(m, "a", []byte("abc")))
}
