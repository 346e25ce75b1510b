package peer

import (
	"math"
	"testing"
	"time"
)

func TestANodeIsLossyOnlyIfAllItsLinksAre(t *testing.T) {
	// Each peer is a number of heartbeats of its last 32 that were sent again, or -1 if it is dead.
	for _, c := range []struct {
		peers []int
		want  bool
	}{{[]int{15, 12}, true}, {[]int{15, 12, -1}, true}, {[]int{15, 12, 0}, false}, {[]int{15, -1}, false}, {[]int{1, 2}, false}} {
		transport, links := &Transport{began: time.Now()}, map[string]*link{}
		for i, resent := range c.peers {
			l := &link{t: transport}
			for beat := range 64 {
				l.losses.note(beat < 32 && resent >= 0 || beat >= 32 && beat-32 < resent)
			}
			if links[string(rune('a'+i))] = l; resent >= 0 {
				l.suspectAt.Store(math.MaxInt64)
			}
		}
		if transport.links.Store(&links); transport.Lossy() != c.want {
			t.Errorf("%+v", c)
		}
	}
}
