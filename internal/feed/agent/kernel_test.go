package agent

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABootIDFromAnotherFileSystemNamesNoKernel(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	own, foreign := filepath.Join(dir, "own"), filepath.Join(dir, "foreign")
	if err := os.WriteFile(own, []byte("an id\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	// Like a mount, and without the right to make one, a link puts a file of another file system into a folder.
	if err := os.Symlink(bootIDFile, foreign); err != nil {
		t.Fatal(err)
	}
	if got := kernelBy(own); got != "an id" {
		t.Errorf("a folder's own file gives %q", got)
	}
	if got := kernelBy(foreign); got != "" {
		t.Errorf("a file from elsewhere gives %q", got)
	}
}
