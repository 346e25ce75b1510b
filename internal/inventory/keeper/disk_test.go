package keeper

import (
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/vfs"
)

// stallingFS holds up every sync of a file while it is locked.
type stallingFS struct {
	vfs.FS
	sync.RWMutex
}

type stallingFile struct {
	vfs.File
	fs *stallingFS
}

func (fs *stallingFS) Create(name string) (vfs.File, error) {
	f, err := fs.FS.Create(name)
	return stallingFile{f, fs}, err
}

func (f stallingFile) Sync() error {
	f.fs.RLock()
	defer f.fs.RUnlock()
	return f.File.Sync()
}

func TestANodeLearnsOfChangesWithoutWaitingForItsDisk(t *testing.T) {
	disks := map[string]*stallingFS{}
	c := formed(t, 3, func(cfg *Config) {
		disks[cfg.Name] = &stallingFS{FS: vfs.OS}
		cfg.FS = disks[cfg.Name]
	})
	leader := c.leader()
	slow := c.others(leader)[0]
	disks[slow].Lock()
	release := sync.OnceFunc(disks[slow].Unlock)
	defer release()
	before := c.node(slow).Current().Revision
	for _, machine := range []string{"a", "b", "c"} {
		c.declare(leader, machine)
		c.knows(slow, machine)
	}
	if durable := c.node(slow).Durable(); durable > before {
		t.Fatalf("revision %d counts as durable, though nothing after %d was synced", durable, before)
	}
	release()
	c.await("the slow node saves what it knows", func() bool { return c.node(slow).Durable() == c.node(slow).Current().Revision })
}
