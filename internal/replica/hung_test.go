package replica

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/vfstest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

// hangDisks restarts nodes on disks that then hang, each until its release is called or the test ends.
func (c *trio) hangDisks(nodes ...int) (release []func()) {
	var disks []vfstest.HangingLog
	for _, i := range nodes {
		disks = append(disks, vfstest.HangingLog{FS: vfs.OS, Hang: new(sync.RWMutex)})
		c.nodes[i].Close()
		c.configs[i].FS = disks[len(disks)-1]
		c.start(i)
		c.awaitReady(i)
	}
	for _, disk := range disks {
		disk.Hang.Lock()
		release = append(release, sync.OnceFunc(disk.Hang.Unlock))
		c.t.Cleanup(release[len(release)-1])
	}
	return release
}

func TestANodeWhoseDiskHangsIsNotReady(t *testing.T) {
	c := newTrio(t, 1)
	release := c.hangDisks(0)
	c.save(1, run(1, 1, 7))
	waittest.Eventually(t, "the node to blame its disk", func() bool {
		err := c.nodes[0].Ready()
		return err != nil && strings.Contains(err.Error(), "has not finished a sync")
	})
	release[0]()
	c.awaitReady(0)
	c.expect(0, 1, 1)
}

func TestRivalsAreDecidedWhileADiskHangs(t *testing.T) {
	c := newTrio(t, 1)
	release := c.hangDisks(0, 1, 2)
	var saved, refused atomic.Int64
	for node := range 2 {
		go func() {
			err := ErrUnavailable
			for errors.Is(err, ErrUnavailable) && t.Context().Err() == nil {
				err = c.write(node, run(1, 1, float64(node)))[0]
			}
			if _, conflict := errors.AsType[*model.Conflict](err); conflict {
				refused.Add(1)
			} else if err == nil {
				saved.Add(1)
			}
		}()
		waittest.Eventually(t, "a vote", func() bool { return c.nodes[node].Status()[0].Open > 0 })
	}
	release[0]()
	release[1]()
	waittest.Eventually(
		t,
		"one rival to be saved and one refused",
		func() bool { return saved.Load() == 1 && refused.Load() == 1 },
	)
	release[2]()
	waittest.Eventually(t, "the third replica to return", func() bool { return len(c.nodes[0].Status()[0].Short) == 0 })
	c.expect(2, 1, 1)
}

func TestAQuietShardIsLeftOutOfAHungDisk(t *testing.T) {
	for name, writes := range map[string]bool{"beside a busy one": true, "with no write at all": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrio(t, 2)
			c.hangDisks(2)
			if writes {
				c.save(0, run(1, 1, 7))
				waittest.Eventually(t, "the sync to hang", c.nodes[2].SyncHangs)
			}
			waittest.Eventually(t, "the node to be ready to stop", c.nodes[1].PrepareToStop())
			c.nodes[1].Close()
			c.start(1)
			c.awaitReady(1)
		})
	}
}
