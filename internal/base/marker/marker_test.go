package marker

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inMemory(t *testing.T) Folder {
	if runtime.GOOS != "linux" {
		t.Skip("markers need Linux")
	}
	dir, err := os.MkdirTemp("/dev/shm", "lacuna-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return Folder(dir)
}

func onEachHost(t *testing.T, test func(t *testing.T, host Host, folder string)) {
	t.Run("memory", func(t *testing.T) { test(t, new(Memory), t.TempDir()) })
	t.Run("folder", func(t *testing.T) { test(t, inMemory(t), t.TempDir()) })
}

func open(t *testing.T, host Host, node, folder string) *Marker {
	t.Helper()
	m, err := Open(host, "cluster", node, 12, vfs.OS, folder)
	must(t, err)
	return m
}

// run is a process that expects to find something in a shard's cell, and then catches up as far as a position.
func run(t *testing.T, host Host, node, folder string, proved bool, reach, goesTo uint64) {
	t.Helper()
	m := open(t, host, node, folder)
	if cell := m.Shard(11); cell.Current() != proved || cell.Reach() != reach {
		t.Errorf("%s found proof %v and position %d, not %v and %d", node, cell.Current(), cell.Reach(), proved, reach)
	}
	m.Shard(11).Note(goesTo)
	m.Shard(11).SetCurrent(true)
	must(t, m.Close())
}

func copyOf(t *testing.T, folder string) string {
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(folder)))
	return copied
}

func TestEachNodeFindsItsOwnMarkerAgain(t *testing.T) {
	onEachHost(t, func(t *testing.T, host Host, folder string) {
		other := t.TempDir()
		run(t, host, "n1", folder, false, 0, 5)
		run(t, host, "../n/2", other, false, 0, 9)
		run(t, host, "n1", folder, true, 5, 6)
		run(t, host, "../n/2", other, true, 9, 9)
	})
}

func TestAnEarlierCopyInTheSamePlaceHasNoProofAndKnowsWhatItLacks(t *testing.T) {
	onEachHost(t, func(t *testing.T, host Host, folder string) {
		run(t, host, "n1", folder, false, 0, 5)
		earlier := copyOf(t, folder)
		run(t, host, "n1", folder, true, 5, 8)
		must(t, errors.Join(os.RemoveAll(folder), os.Rename(earlier, folder)))
		run(t, host, "n1", folder, false, 8, 8)
	})
}

func TestAFolderWhoseCopyHasRunIsNeitherProvedNorOld(t *testing.T) {
	onEachHost(t, func(t *testing.T, host Host, folder string) {
		run(t, host, "n1", folder, false, 0, 5)
		run(t, host, "n1", copyOf(t, folder), true, 5, 8)
		run(t, host, "n1", folder, false, 0, 6)
	})
}

func TestACopyBesideItsRunningOriginalEndsTheProofOfBoth(t *testing.T) {
	onEachHost(t, func(t *testing.T, host Host, folder string) {
		original := open(t, host, "n1", folder)
		copied := copyOf(t, folder)
		if _, err := Open(host, "cluster", "n1", 12, vfs.OS, copied); !errors.Is(err, ErrShared) {
			t.Errorf("the copy got %v", err)
		}
		original.Shard(11).Note(5)
		original.Shard(11).SetCurrent(true)
		must(t, original.Close())
		run(t, host, "n1", folder, false, 5, 5)
	})
}

func TestMarkersOfDeletedClustersAreSwept(t *testing.T) {
	host, around := inMemory(t), t.TempDir()
	deleted, replaced := filepath.Join(around, "deleted", "n1"), filepath.Join(around, "n2")
	must(t, errors.Join(os.MkdirAll(deleted, 0o700), os.MkdirAll(replaced, 0o700)))
	run(t, host, "n1", deleted, false, 0, 5)
	run(t, host, "n2", replaced, false, 0, 5)
	must(t, errors.Join(os.RemoveAll(filepath.Dir(deleted)), os.RemoveAll(replaced)))
	run(t, host, "n3", t.TempDir(), false, 0, 5)
	left, _ := filepath.Glob(filepath.Join(string(host), "*"))
	if len(left) != 2 || filepath.Base(left[0]) != "cluster-n2.marker" {
		t.Errorf("left: %v", left)
	}
}

func TestAGarbledMarkerProvesNothing(t *testing.T) {
	host, folder := inMemory(t), t.TempDir()
	run(t, host, "n1", folder, false, 0, 5)
	must(t, os.WriteFile(filepath.Join(string(host), "cluster-n1.marker"), []byte("garbled"), 0o600))
	run(t, host, "n1", folder, false, 0, 5)
	run(t, host, "n1", folder, true, 5, 5)
}

func TestAFolderThatOthersMayWriteToIsRefused(t *testing.T) {
	host, folder := inMemory(t), t.TempDir()
	run(t, host, "n1", folder, false, 0, 5)
	must(t, os.Chmod(string(host), 0o777)) //nolint:gosec // that is the test
	if _, err := Open(host, "cluster", "n1", 12, vfs.OS, folder); err == nil {
		t.Error("it was used")
	}
	must(t, os.Chmod(string(host), 0o700))
	run(t, host, "n1", folder, false, 5, 5) // a process has run without the marker
}
