package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeadConnectionCostsAProducerOneWait(t *testing.T) {
	for name, story := range map[string]struct {
		outage time.Duration
		stale  int
	}{
		"after an outage":          {outage: 5 * time.Second, stale: 1},
		"beside others of its age": {stale: 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{Producer: true, Patience: time.Hour}, 1, savingAll)
			n := nodes[0]
			n.stale = story.stale
			if story.outage > 0 {
				n.dead = true
				time.AfterFunc(story.outage, func() { n.set(func() { n.dead = false }) })
			}
			if took := writeAt(t, c, 0); took > story.outage+2*stuckAfter {
				t.Errorf("%s: a write took %v", name, took)
			}
		})
	}
}

func TestAProducerIsServedByANodeThatIsSlowerThanItsFirstWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{Producer: true, Patience: time.Hour}, 1, func(w http.ResponseWriter, r *http.Request) {
			pass(r.Context(), 3*stuckAfter)
			savingAll(w, r)
		})
		if writeAt(t, c, 0); nodes[0].asked() != 3 {
			t.Errorf("the node was asked %d times", nodes[0].asked())
		}
	})
}
