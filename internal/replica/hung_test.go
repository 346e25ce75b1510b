package replica

import (
	"strings"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/vfs"
	"github.com/lacuna-archive/lacuna/internal/waittest"
)

// hangingFS holds up the syncs of its new files while its lock is held.
type hangingFS struct {
	vfs.FS
	hang *sync.RWMutex
}

type hangingFile struct {
	vfs.File
	hang *sync.RWMutex
}

func (h hangingFS) Create(name string) (vfs.File, error) {
	f, err := h.FS.Create(name)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return hangingFile{f, h.hang}, nil
}

func (h hangingFile) Sync() error {
	h.hang.RLock()
	defer h.hang.RUnlock()
	return h.File.Sync()
}

func TestANodeWhoseDiskHangsIsNotReady(t *testing.T) {
	c, disk := newTrio(t, 1), hangingFS{vfs.OS, new(sync.RWMutex)}
	c.nodes[0].Close()
	c.configs[0].FS = disk
	c.start(0)
	c.awaitReady(0)

	disk.hang.Lock()
	release := sync.OnceFunc(disk.hang.Unlock)
	defer release()
	c.save(1, run(1, 1, 7))
	waittest.Eventually(t, "the node to blame its disk", func() bool {
		err := c.nodes[0].Ready()
		return err != nil && strings.Contains(err.Error(), "has not finished a sync")
	})
	release()
	c.awaitReady(0)
	c.expect(0, 1, 1)
}
