package agent_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

var lives = flag.Uint64("lives", 12, "how many random lives of a machine its agent tells of")

// life is what a machine really did, slot by slot.
type life struct {
	*machine
	random   *rand.Rand
	truth    []float64
	rollBack func()
	// finer says that a step may have several slots. The machine stops in the first, just after its reading.
	finer bool
}

func (l *life) slot() int64 { return int64(len(l.truth)) }

func (l *life) nextTerm() int {
	terms := l.terms()
	return terms[len(terms)-1].Term + 1
}

// pass lets some slots go by without a reading.
func (l *life) pass(value float64) {
	if l.finer && value == 0 {
		l.truth[len(l.truth)-1] = math.NaN()
	}
	for range 1 + l.random.IntN(3) {
		l.truth = append(l.truth, value)
	}
}

func (l *life) tick() {
	value := 1 + l.random.IntN(9)
	if l.random.IntN(15) == 0 {
		l.take(l.slot(), "x")
	} else {
		l.take(l.slot(), fmt.Sprint(value))
	}
	l.truth = append(l.truth, float64(value))
}

// settle brings the archive up to date, and checks it.
func (l *life) settle(share float64) {
	l.link.Down.Store(false)
	l.Drained()
	feedtest.AwaitTruth(l.t, l.administrator(), l.t.Name(), "jobs", l.origin, period, l.truth, share)
}

// disturb lets something happen between two readings.
func (l *life) disturb() {
	next := new(l.origin + l.slot()*period)
	event := l.random.IntN(50)
	switch event {
	case 0, 1, 2:
		l.link.Down.Store(!l.link.Down.Load())
	case 3: // the agent is stopped for a while
		l.restart()
		l.pass(5)
	case 4, 5: // the machine is off, and comes back in the middle of a slot
		l.pass(0)
		l.reboot(event == 4, l.slot())
		l.truth = append(l.truth, math.NaN())
	case 6:
		before := l.slot()
		l.pass(0)
		l.suspended += (l.slot() - before) * period
	case 7:
		l.Stop()
		l.must(os.RemoveAll(l.config.Dir))
		l.start()
	case 8:
		l.rollBack = l.snapshot()
	case 9:
		if l.rollBack != nil && !l.trustShutdowns {
			l.rollBack()
			l.reboot(false, l.slot())
			l.truth, l.rollBack = append(l.truth, math.NaN()), nil
		}
	case 10: // it is retired, and runs on
		l.settle(0)
		l.amend(client.Machine{End: next})
		l.take(l.slot(), "1")
		l.truth = append(l.truth, 1)
		l.settle(0)
	case 11:
		l.settle(0)
		term := l.nextTerm()
		l.amend(client.Machine{Term: term, Since: next, Labels: map[string]string{"term": fmt.Sprint(term)}})
	default:
		return
	}
	l.t.Log("event", event, "before slot", l.slot())
}

func TestBoundsHoldWhatAMachineReallyDid(t *testing.T) {
	t.Parallel()
	clusters, writer := feedtest.StartWithWriter(t, 1)
	for n := range *lives {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			m := &machine{t: t, cluster: clusters[0], config: spool.Config{Dir: t.TempDir(), Limits: limits(9)}, trustShutdowns: n%2 == 1}
			m.link.Via = writer
			m.origin = model.Floor(time.Now().UnixMilli()-3*model.Hour, period)
			if n%3 == 0 {
				m.config.Limit = 400
			}
			l := &life{machine: m, random: rand.New(rand.NewPCG(29, n))}
			l.start()
			l.tick()
			l.settle(0)
			for l.slot() < 80 {
				l.disturb()
				l.tick()
			}
			l.settle(0.05)
		})
	}
}
