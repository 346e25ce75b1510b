package sched

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

func TestAFaultInAMappedFileCostsOnlyItsTask(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mapped")
	written := os.WriteFile(path, make([]byte, 1<<16), 0o600)
	file, err := vfs.Expose(vfs.OS, path)
	err = errors.Join(written, err, os.Truncate(path, 0))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	s := New(1)
	defer s.Close()
	s.Logger = slog.New(slog.DiscardHandler)
	err = s.Run(t.Context(), Single("a user", 0, func() error { return errors.New(string(file.Bytes[:8])) }))
	if !errors.Is(err, ErrPanicked) {
		t.Errorf("the task has ended with %v", err)
	}
}
