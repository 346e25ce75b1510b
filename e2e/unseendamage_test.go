package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

func TestKnownIssueOfUnseenDamageBesideALostDisk(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.FS = memfs.New() })
	midnight, disk := model.Floor(time.Now().UnixMilli(), model.Day)-200*model.Day, c.Config(0).FS.(*memfs.FS)
	writeGroup(t, c.Client(), midnight, dayfile.Rows)
	want := askEveryWay(t, c.Client(), midnight)
	solePart(t, c, 1, c.Config(1).FS.(*memfs.FS))
	path, content := solePart(t, c, 0, disk)
	content[placeOf(t, content, midnight, dayfile.Rows, "tile")] ^= 1
	must(t, disk.Damage(path, func([]byte) []byte { return content }))
	for _, lost := range []int{2, 1} { // one of them asks the damaged node first
		c.Stop(lost)
		c.Config(lost).FS = memfs.New()
		c.Start(lost)
		var trouble error
		waittest.Eventually(t, "the emptied node is ready, or a shard has stopped", func() bool {
			trouble = c.Node(lost).Ready()
			return trouble == nil || strings.Contains(trouble.Error(), "is stopped")
		})
		if trouble != nil || lost == 1 {
			knowntest.Open(t, "is stopped.*restart this node once with --trust-disk", trouble)
			c.Stop(lost)
			c.Config(lost).TrustDisk = true
			c.Start(lost)
			if c.WaitReady(); !slices.Equal(askEveryWay(t, c.Client(), midnight), want) {
				t.Error("the step has changed an answer")
			}
			return
		}
	}
}
