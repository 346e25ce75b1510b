package chaos

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
)

// One node stays dead to the end. Each shard has two sound replicas, and nobody vouches for a disk.
func TestShardsComeBackByThemselves(t *testing.T) {
	fulltest.Need(t)
	for name, c := range map[string]struct {
		nodes  int
		script func(w *world)
	}{
		"a restart just after a death": {3, func(w *world) {
			w.hosts[2].kill()
			w.hosts[0].stop()
			w.hosts[0].start()
			w.mustServe(w.hosts[:2]...)
		}},
		"a rolling restart just after a death": {5, func(w *world) {
			w.hosts[4].kill()
			for _, h := range w.hosts[:3] {
				h.stop()
				h.start()
				time.Sleep(time.Second)
			}
			w.mustServe(w.hosts[:4]...)
		}},
		"a return after a stop for good": {4, func(w *world) {
			w.hosts[2].kill()
			w.hosts[0].stop()
			w.hosts[2].start()
			w.mustServe(w.hosts[1:4]...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, t.TempDir())
			waittest.InVirtualTime(t, func(*testing.T) {
				w.network, w.log.written = memnet.New(time.Millisecond), make(chan struct{})
				w.found(c.nodes)
				defer w.close()
				if w.awaitWhole() {
					c.script(w)
				}
			})
			if len(w.failures) > 0 {
				t.Errorf("%q\nevidence: %s", w.failures, w.keepEvidence(1))
			}
		})
	}
}

// mustServe waits until some nodes are ready, and the inventory takes a declaration.
func (w *world) mustServe(hosts ...*host) {
	machine := client.Machine{
		Name: fmt.Sprint("m", time.Now().Unix()), Site: "s",
		Streams: map[string]client.Stream{"load": {Period: client.Second}},
	}
	for deadline := time.Now().Add(healWithin); ; time.Sleep(200 * time.Millisecond) {
		var err error
		for _, h := range hosts {
			err = errors.Join(err, h.life.node.Ready())
		}
		if err == nil {
			_, err = w.admin.Declare(context.Background(), client.Declaration{Machines: []client.Machine{machine}})
		}
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			w.failf("the cluster does not serve: %v", err)
			return
		}
	}
}
