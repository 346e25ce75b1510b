package peer

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

func TestRepliesStandInForHeartbeats(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		peers        int
		repliesUntil time.Duration // one comes every 7 ms
		overdue      time.Duration
		want         time.Duration
	}{
		"idle in a large cluster":    {95, 0, 0, longestRest},
		"replies put it off":         {95, 700 * ms, 0, 700*ms + longestRest},
		"but not past its turn":      {95, time.Minute, 0, 95 * beatSpacing},
		"which is soon among few":    {5, time.Minute, 0, 5 * beatSpacing},
		"a late call hurries it":     {95, 0, 100 * ms, 100 * ms},
		"also just after a reply":    {95, 98 * ms, 100 * ms, 98*ms + beatEvery},
		"unless another reply comes": {95, 105 * ms, 100 * ms, 105*ms + longestRest},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr, links := &Transport{ctx: t.Context(), began: time.Now()}, map[string]*link{}
			l := newLink(tr, "b", "")
			for i := range c.peers {
				links[strconv.Itoa(i)] = l
			}
			tr.links.Store(&links)
			for at := 7 * ms; at <= min(c.repliesUntil, longestTurn); at += 7 * ms {
				defer time.AfterFunc(at, func() { l.replied.Store(tr.uptime()) }).Stop()
			}
			if c.overdue > 0 {
				time.AfterFunc(c.overdue, func() { signal(l.overdue) })
			}
			err := l.rest(0, 0)
			// A heartbeat that no call has hurried goes on the last beat before it is due.
			want := c.want
			if want > time.Second || c.overdue == 0 {
				want = want.Truncate(sleep.Beat)
			}
			if err != nil || time.Since(tr.began) != want || !l.healthy() {
				t.Errorf("%s: the heartbeat is due after %v, want %v; %v", name, time.Since(tr.began), want, err)
			}
		})
	}
}
