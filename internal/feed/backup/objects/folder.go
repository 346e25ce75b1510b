package objects

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Folder is a [Store] of files that only their owner may read.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Put implements [Store]. A crash may leave a file whose name goes on with .tmp.
func (f Folder) Put(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := vfs.OS.MkdirAll(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, f.path(name), data)
}

// Get implements [Store].
func (f Folder) Get(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return fs.ReadFile(os.DirFS(string(f)), name)
}

// List implements [Store].
func (f Folder) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(f)), folder, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case !info.IsDir():
			sizes[name] = info.Size()
		}
		return ctx.Err()
	})
}

// Delete implements [Store].
func (f Folder) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := os.Remove(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(f.path(name)))
}
