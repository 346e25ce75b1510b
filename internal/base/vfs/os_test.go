package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestEveryNewFolderIsSyncedInItsParent(t *testing.T) {
	root := t.TempDir()
	var synced []string
	err := mkdirAll(filepath.Join(root, "a", "b"), func(dir string) error {
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			synced = append(synced, filepath.Join(dir, entry.Name()))
		}
		return err
	})
	if want := []string{filepath.Join(root, "a"), filepath.Join(root, "a", "b")}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("the names %v are durable, not %v; %v", synced, want, err)
	}
}
