package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// termsOfTwoHolds returns a relay whose machine had a hold of 10 s for the first 20 of its slots, and then the usual one.
func termsOfTwoHolds(t *testing.T) *site {
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir()}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 100*interval
	load := func(hold client.Duration) map[string]client.Stream {
		return map[string]client.Stream{"load": {Period: 5 * client.Second, Hold: hold, Min: new(client.Float(0)), Max: new(client.Float(9))}}
	}
	_, err := s.cluster.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: t.Name(), Term: 1, Site: "ayr", Start: &s.origin, Streams: load(10 * client.Second)},
		{Name: t.Name(), Term: 2, Since: new(s.origin + 20*interval), Streams: load(45 * client.Second)},
	}})
	if err != nil {
		t.Fatal(err)
	}
	s.start()
	return s
}

func TestABacklogIsJoinedByTheHoldOfItsOwnTerm(t *testing.T) {
	t.Parallel()
	for name, linked := range map[string]bool{"with a link": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := termsOfTwoHolds(t)
			s.link.Down.Store(!linked)
			if s.send(s.series(90, "888")); linked {
				s.Drained()
			}
			s.send(s.series(0, "8888888888"))
			s.link.Down.Store(false)
			s.Drained()
			a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", From: s.origin + interval, To: s.origin + 9*interval})
			if err != nil || a.Stored != 8 || a.Series[0].Upper[0] < 8 {
				t.Errorf("got %+v, %v", a, err)
			}
		})
	}
}

func TestARelayDeclaresEverySourceAgainInANewArchive(t *testing.T) {
	t.Parallel()
	s := termsOfTwoHolds(t)
	quiet := s.series(90, "8")
	quiet.Labels[1].Value = "quiet"
	s.send(s.series(90, "8"), quiet)
	s.Drained()
	lost := feedtest.ArchiveID(t, s.cluster.Client())
	for i := range 3 {
		s.cluster.Wipe(i)
	}
	for i := range 3 {
		s.cluster.Start(i)
	}
	s.cluster.WaitReady()
	feedtest.NoRestore(t, s.cluster.Client(), lost)
	s.send(s.series(91, "8"))
	archive := s.cluster.Client()
	waittest.Eventually(t, "the machine that sends nothing more", func() bool {
		listing, err := archive.Machines(t.Context(), client.MatchMachines("quiet"))
		return err == nil && len(listing.Machines) == 1
	})
}

func TestNoPauseIsClaimedAfterASeamBeyondItsShorterHold(t *testing.T) {
	t.Parallel()
	s := termsOfTwoHolds(t)
	seam := s.origin + 50*interval + 15_000
	s.change(client.Machine{Name: t.Name(), Term: 3, Since: &seam, Streams: map[string]client.Stream{"load": {Hold: 5 * client.Second}}})
	s.send(s.series(46, "88888"))
	s.Drained()
	s.send(s.series(51, "88"))
	s.Drained()
	a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", From: seam, To: seam + 5000})
	if err != nil || a.Series[0].Upper[0] < 8 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestABacklogClaimsNoPauseInATermWhoseHoldIsShorterThanThePresentPeriod(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir()}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 100*interval
	s.declare(client.Stream{Period: client.Second, Hold: client.Second, Min: new(client.Float(0)), Max: new(client.Float(9))})
	s.change(client.Machine{
		Name: t.Name(), Term: 2, Since: s.at(20), Streams: map[string]client.Stream{"load": {Period: 5 * client.Second, Hold: 45 * client.Second}},
	})
	s.start()
	s.send(s.series(90, "888"))
	s.Drained()
	s.send(later(-2000, s.series(0, "88888")))
	s.Drained()
	a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", From: s.origin, To: *s.at(5), Step: client.Second})
	if err != nil || a.Stored != 5 || slices.Min(a.Series[0].Upper) < 8 {
		t.Errorf("got %+v, %v", a, err)
	}
}
