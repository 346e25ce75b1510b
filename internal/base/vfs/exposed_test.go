package vfs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAnExposedFileKeepsItsBytesAndNoticesChanges(t *testing.T) {
	content := bytes.Repeat([]byte("totals"), pageSize)
	for name, change := range map[string]func(e *Exposed, path string) error{
		"closed":    func(e *Exposed, _ string) error { return e.Close() },
		"cut short": func(_ *Exposed, path string) error { return os.Truncate(path, int64(len(content)-1)) },
	} {
		path := filepath.Join(t.TempDir(), "f")
		err := os.WriteFile(path, content, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		e, err := Expose(OS, path)
		if err != nil {
			t.Fatal(err)
		}
		defer e.Close()
		err = e.Bring(pageSize+1, 2*pageSize)
		if err != nil || !e.Unchanged() {
			t.Fatalf("%s: an untouched file fails with %v, or counts as changed", name, err)
		}
		err = change(e, path)
		if err != nil || e.Unchanged() || !bytes.Equal(e.Bytes[:pageSize], content[:pageSize]) {
			t.Errorf("%s: the change fails with %v, is not noticed, or takes the bytes away", name, err)
		}
	}
}
