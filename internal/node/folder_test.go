package node

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

var errNotDurable = errors.New("the parent cannot be synced")

type unsyncedParent struct{ vfs.FS }

func (u unsyncedParent) MkdirAll(dir string) error {
	return errors.Join(u.FS.MkdirAll(dir), errNotDurable)
}

// A file's fsync does not cover the folders above it, so a power cut could take the whole folder.
func TestDataFolderIsNotUsedUntilItsNameIsDurable(t *testing.T) {
	disk := vfs.OS
	vfs.OS = unsyncedParent{disk}
	defer func() { vfs.OS = disk }()
	if _, err := lockFolder(filepath.Join(t.TempDir(), "data")); !errors.Is(err, errNotDurable) {
		t.Errorf("got %v", err)
	}
}
