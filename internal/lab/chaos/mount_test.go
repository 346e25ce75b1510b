package chaos

import (
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// mounted shows a disk under a folder, so that a copy of the disk can serve under another.
type mounted struct {
	vfs.FS
	folder string
}

func (m mounted) within(name string) string { return "/data" + strings.TrimPrefix(name, m.folder) }

func (m mounted) Create(name string) (vfs.File, error) { return m.FS.Create(m.within(name)) }
func (m mounted) Open(name string) (vfs.File, error)   { return m.FS.Open(m.within(name)) }
func (m mounted) Rename(from, to string) error         { return m.FS.Rename(m.within(from), m.within(to)) }
func (m mounted) RemoveAll(name string) error          { return m.FS.RemoveAll(m.within(name)) }
func (m mounted) MkdirAll(dir string) error            { return m.FS.MkdirAll(m.within(dir)) }
func (m mounted) List(dir string) ([]string, error)    { return m.FS.List(m.within(dir)) }
func (m mounted) SyncDir(dir string) error             { return m.FS.SyncDir(m.within(dir)) }
