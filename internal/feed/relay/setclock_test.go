package relay

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

var errRetracted = errors.New("the sample is retracted")

// checkCounts returns errRetracted if the time of a sample is.
func (s *site) checkCounts(at int64) error {
	s.Drained()
	listing, err := s.cluster.Client().Machines(s.t.Context(), "")
	if err == nil && slices.ContainsFunc(listing.Machines[0].Retracted["load"], func(span client.Span) bool { return span.From <= at && at < span.To }) {
		return errRetracted
	}
	return err
}

// sendAhead sends, from the relay's machine, a sample that lies ahead of the relay's clock, and returns its time.
func (s *site) sendAhead(by time.Duration) int64 {
	scrape, at := s.series(0, ""), time.Now().Add(by).UnixMilli()
	scrape.Samples = []prompb.Sample{{Timestamp: at, Value: 8}}
	request := post(scrape)
	request.RemoteAddr = "127.0.0.1:1"
	expectReply(s.t, s.handler, request, http.StatusNoContent, "")
	return at
}

// stopWithASampleAhead has a relay without a link take a sample 40 s ahead of its clock, and start again when that clock shows 40 s
// more. The kernel then says something.
func stopWithASampleAhead(t *testing.T, then kernelclock.State) (found error) {
	fulltest.Need(t)
	waittest.InVirtualTime(t, func(t *testing.T) {
		s := &site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir()}
		s.spool.KernelClock, s.link.Via = func() kernelclock.State { return kernelclock.State{Boot: "1"} }, s.cluster.Transport
		s.link.Down.Store(true)
		s.start()
		at := s.sendAhead(40 * time.Second)
		s.Stop()
		time.Sleep(40 * time.Second)
		s.spool.KernelClock = func() kernelclock.State { return then }
		s.link.Down.Store(false)
		s.start()
		found = s.checkCounts(at)
	})
	return found
}

func TestAClockThatIsSetWhileTheRelayIsStoppedCostsNoSample(t *testing.T) {
	t.Parallel()
	if err := stopWithASampleAhead(t, kernelclock.State{Boot: "1", BootedAt: 40_000}); err != nil {
		t.Errorf("after the clock was set: %v", err)
	}
	if err := stopWithASampleAhead(t, kernelclock.State{Boot: "1"}); !errors.Is(err, errRetracted) {
		t.Errorf("after a long stop, a fast sender's sample gives %v", err)
	}
}

func TestOpenAClockThatIsSetAtARebootRetractsSamples(t *testing.T) {
	t.Parallel()
	knowntest.Open(t, errRetracted.Error(), stopWithASampleAhead(t, kernelclock.State{Boot: "2", BootedAt: 40_000}))
}

func TestAWitnessOverrulesTheClockThatARelaySharesWithItsSender(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes, sender time.Duration
		want          error
	}{
		"it is fast": {nodes: -4 * time.Minute, want: errRetracted},
		"it is slow": {nodes: 4 * time.Minute, want: errRetracted},
		"it is slow, and a right sender tunnels in": {nodes: 4 * time.Minute, sender: 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s := &site{t: t, dir: t.TempDir(), cluster: nodetest.StartInMemory(t, 3, func(cfg *node.Config) {
					cfg.Now = func() time.Time { return time.Now().Add(c.nodes) }
					cfg.KernelClock = func() kernelclock.State { return kernelclock.State{Synchronised: true} }
				})}
				s.spool, s.link.Via = spool.Config{Site: "ayr"}, s.cluster.Transport
				s.start()
				waittest.Eventually(t, "the archive's time", s.HasComparedClocks)
				if err := s.checkCounts(s.sendAhead(c.sender)); !errors.Is(err, c.want) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
