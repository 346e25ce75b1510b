package agent_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func (l *life) backUp() []byte {
	var file bytes.Buffer
	_, err := backup.Write(l.t.Context(), l.administrator(), &file, func(_, _ int64) {})
	l.must(err)
	return file.Bytes()
}

// changePace has an administrator give the machine another period and hold, which the agent is not told of.
func (l *life) changePace() {
	l.settle(0)
	parts := 1 + l.random.IntN(3)
	slot := client.Duration(period / parts)
	l.finer = l.finer || parts > 1
	// A longer hold than the agent's period would by definition stand in for time in which the machine was off.
	streams := map[string]client.Stream{"jobs": {Period: slot, Hold: slot * client.Duration(1+l.random.IntN(parts))}}
	l.amend(client.Machine{Term: l.nextTerm(), Since: new(l.origin + l.slot()*period), Streams: streams})
	l.t.Log("the period is", slot, "and the hold", streams["jobs"].Hold, "from slot", l.slot())
}

// loseArchive restores some backups into a new one, in any order, and vouches for it when the agent is back.
func (l *life) loseArchive(files [][]byte) {
	l.t.Log("the archive is lost before slot", l.slot())
	l.link.Down.Store(true)
	l.cluster, l.admin = nodetest.Start(l.t, 3), nil
	l.link.Redirect(l.cluster.URL(0))
	for _, i := range l.random.Perm(len(files)) {
		_, err := backup.Restore(l.t.Context(), l.administrator(), bytes.NewReader(files[i]), func(_, _ int64) {})
		l.must(err)
	}
	l.link.Down.Store(false)
	l.tick()
	l.Drained()
	cluster, err := l.administrator().CurrentCluster(l.t.Context())
	l.must(err)
	_, err = l.administrator().Declare(l.t.Context(),
		client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: cluster.Unconfirmed})
	l.must(err)
}

// expectCompleteAgain gives the machine the agent's own pace, under which undisturbed steps must be complete.
func (l *life) expectCompleteAgain() {
	streams := map[string]client.Stream{"jobs": {Period: period, Hold: period}}
	l.amend(client.Machine{Term: l.nextTerm(), Since: new(l.origin + l.slot()*period), Streams: streams})
	l.finer = false
	from := l.slot()
	for range 10 {
		l.take(l.slot(), "4")
		l.truth = append(l.truth, 4)
		l.Drained()
	}
	feedtest.AwaitTruth(l.t, l.administrator(), l.t.Name(), "jobs", l.origin+from*period, period, l.truth[from:], 0.7)
}

func TestBoundsHoldWhatAMachineReallyDidThroughRestoresAndChangesOfPace(t *testing.T) {
	t.Parallel()
	for n := range *lives / 3 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			m := &machine{t: t, cluster: nodetest.Start(t, 3), config: spool.Config{Dir: t.TempDir(), Limits: limits(9)}, trustShutdowns: n%2 == 1}
			m.origin = model.Floor(time.Now().UnixMilli()-3*model.Hour, period)
			l := &life{machine: m, random: rand.New(rand.NewPCG(30, n))}
			l.start()
			l.tick()
			l.settle(0)
			files := [][]byte{l.backUp()}
			for range 2 {
				for range 30 {
					switch l.random.IntN(15) {
					case 0:
						files = append(files, l.backUp())
					case 1:
						l.changePace()
					default:
						l.disturb()
					}
					l.tick()
				}
				l.loseArchive(files)
				l.settle(0)
			}
			l.settle(0.05)
			l.expectCompleteAgain()
		})
	}
}
