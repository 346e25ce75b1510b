package keeper

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// stallingFS holds up every sync of a file while it is locked.
type stallingFS struct {
	vfs.FS
	sleep.Mutex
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
	f.fs.Lock()
	defer f.fs.Unlock()
	return f.File.Sync()
}

func stallable(t *testing.T) (*cluster, map[string]*stallingFS) {
	disks := map[string]*stallingFS{}
	return formed(t, 3, func(cfg *Config) {
		disks[cfg.Name] = &stallingFS{FS: vfs.OS}
		cfg.FS = disks[cfg.Name]
	}), disks
}

func TestANodeLearnsOfChangesWithoutWaitingForItsDisk(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, disks := stallable(t)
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
	})
}

func TestARefreshDoesNotWaitForAnotherNodesDisk(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, disks := stallable(t)
		leader := c.leader()
		hung, asked := c.others(leader)[0], c.others(leader)[1]
		disks[hung].Lock()
		defer disks[hung].Unlock()
		// The asked node hears of a change, and is still saving it when the refresh begins.
		disks[asked].Lock()
		next := (&inventory.Change{Revision: c.node(leader).Current().Revision + 1, Change: catalog.Change{Metrics: []string{"new"}}}).Encode()
		if err := errors.Join(c.node(leader).ledger.Take(next), c.node(asked).ledger.Learn(next)); err != nil {
			t.Error(err)
		}
		time.AfterFunc(4*retryEvery, disks[asked].Unlock)
		if s, err := c.node(asked).Refresh(t.Context()); err != nil || s.Revision < next.Revision() {
			t.Fatalf("the refresh failed, or missed the change: %v", err)
		}
	})
}

func TestASyncFailsIfEitherDiskDoes(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		disks := map[string]*memfs.FS{}
		c := formed(t, 3, func(cfg *Config) {
			disks[cfg.Name] = memfs.New()
			cfg.FS = disks[cfg.Name]
		})
		leader := c.leader()
		full := c.others(leader)[0]
		disks[full].SetFault(func(memfs.Op, string) error { return syscall.ENOSPC })
		c.declare(leader, "a")
		for _, ends := range [][2]string{{full, leader}, {leader, full}, {full, full}} {
			if err := c.node(ends[0]).SyncWith(t.Context(), ends[1]); !wire.HasCode(err, wire.CodeUnavailable) {
				t.Errorf("%s with %s: got %v", ends[0], ends[1], err)
			}
		}
		if c.knows(full, "a"); c.node(full).Ready() == nil {
			t.Error("a node that can answer for no shard is ready")
		}
		disks[full].SetFault(nil)
		c.awaitReady(full)
	})
}

func TestAVoterWhoseDiskHangsGivesItsVoteAway(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		disks := map[string]*stallingFS{}
		c := formed(t, 4, func(cfg *Config) {
			disks[cfg.Name] = &stallingFS{FS: vfs.OS}
			cfg.FS, cfg.lostAfter = disks[cfg.Name], 500*time.Millisecond
		})
		leader := c.leader()
		voters := func() []string { return c.node(leader).Current().Voters }
		c.await("there are three voters", func() bool { return len(voters()) == 3 })
		hung := slices.DeleteFunc(slices.Clone(voters()), func(name string) bool { return name == leader })[0]
		disks[hung].Lock()
		defer disks[hung].Unlock()
		c.declare(leader, "a")
		c.await("the vote has passed on", func() bool { return len(voters()) == 3 && !slices.Contains(voters(), hung) })
	})
}
