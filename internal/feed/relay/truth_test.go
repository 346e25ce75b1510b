package relay

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

var lives = flag.Uint64("lives", 12, "how many random lives of a machine are relayed")

// life is what a machine really did, and the sender that tells a relay of it, late and out of order.
type life struct {
	*site
	random *rand.Rand
	truth  []float64
	// unsent holds the sender's requests. retired is set until the machine has been heard of again.
	unsent  []prompb.TimeSeries
	retired bool
}

// scrape adds the next slot.
func (l *life) scrape() {
	slot, x, y := int64(len(l.truth)), l.random.IntN(5), l.random.IntN(5)
	part := func(text any, disk prompb.Label) {
		l.unsent = append(l.unsent, later(-4000, l.series(slot, fmt.Sprint(text), disk)))
	}
	l.truth = append(l.truth, float64(x))
	switch chance := l.random.IntN(30); {
	case slot > 0 && chance == 0 && !l.retired: // the sender loses it
	case slot > 0 && chance == 1:
		part("n", a)
	case l.rule == sumRule || slot > 0 && chance == 2:
		l.truth[slot] += float64(y)
		part(x, a)
		part(y, b)
	default:
		part(x, a)
	}
}

// deliver sends requests until some are left, each once or twice, and up to four places late.
func (l *life) deliver(left int) {
	for len(l.unsent) > left {
		i := l.random.IntN(min(len(l.unsent), 4))
		if l.send(l.unsent[i]); l.random.IntN(8) > 0 {
			l.unsent = slices.Delete(l.unsent, i, i+1)
		}
	}
}

// settle brings the archive up to date, and checks it.
func (l *life) settle(share float64) {
	l.deliver(0)
	l.link.Down.Store(false)
	l.wait(settling)
	l.Drained()
	archive := l.cluster.Client()
	defer archive.Close()
	feedtest.AwaitTruth(l.t, archive, l.t.Name(), "load", l.origin, interval, l.truth, share)
	l.retired = false
}

// disturb lets something happen between two scrapes.
func (l *life) disturb(other *nodetest.Cluster) {
	next := l.at(int64(len(l.truth)))
	event := l.random.IntN(60)
	switch {
	case event < 4:
		l.link.Down.Store(!l.link.Down.Load())
	case event < 7:
		l.restart(l.rule)
	case event == 7:
		l.settle(0)
		l.dir = l.t.TempDir()
		l.restart(l.rule)
	case event == 8:
		l.settle(0)
		l.change(client.Machine{Name: l.t.Name(), End: next})
		l.truth, l.retired = append(l.truth, 0, 0, 0), true
	case event == 9:
		l.settle(0)
		archive := l.cluster.Client()
		defer archive.Close()
		listing, err := archive.Machines(l.t.Context(), client.MatchMachines(l.t.Name()))
		l.must(err)
		term := listing.Machines[len(listing.Machines)-1].Term + 1
		l.change(client.Machine{Name: l.t.Name(), Term: term, Since: next, Labels: map[string]string{"term": fmt.Sprint(term)}})
	case event == 10 && l.cluster != other: // the archive is lost, and its backup was older than the machine
		l.settle(0)
		feedtest.NoRestore(l.t, other.Client(), feedtest.ArchiveID(l.t, l.cluster.Client()))
		l.cluster, l.truth, l.retired = other, slices.Repeat([]float64{math.NaN()}, len(l.truth)), true
		l.link.Redirect(other.URL(0))
	default:
		return
	}
	l.t.Log("event", event, "before slot", len(l.truth))
}

func TestBoundsHoldWhatARelayedMachineReallyDid(t *testing.T) {
	t.Parallel()
	clusters, writer := feedtest.StartWithWriter(t, 2)
	cluster, other := clusters[0], clusters[1]
	for n := range *lives {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, cluster: cluster, dir: t.TempDir(), origin: model.Floor(time.Now().UnixMilli()-3*model.Hour, model.Hour)}
			s.link.Via = writer
			l := &life{site: s, random: rand.New(rand.NewPCG(*seed, n))}
			if n%2 == 1 {
				l.rule, l.wholeAfter = sumRule, 6000
				l.flags = func(cfg *Config) { cfg.WholeBefore = model.Forever } // spools are lost only between scrapes
			}
			l.start()
			l.scrape()
			l.settle(0)
			for len(l.truth) < 60 {
				l.disturb(other)
				l.scrape()
				l.deliver(l.random.IntN(6))
				l.wait(time.Duration(l.random.IntN(10)) * time.Second)
			}
			l.deliver(0)
			for range 20 { // a calm end, in which the relay must recover
				slot := int64(len(l.truth))
				l.truth = append(l.truth, 2)
				if l.rule == sumRule {
					l.send(later(-4000, l.series(slot, "1", a)), later(-4000, l.series(slot, "1", b)))
				} else {
					l.send(later(-4000, l.series(slot, "2", a)))
				}
				l.wait(interval * time.Millisecond)
			}
			l.settle(0.1)
		})
	}
}
