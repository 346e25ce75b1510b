package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestWhatIsRefusedStandsUntilItsProducerOrAnAdministratorEndsIt(t *testing.T) {
	s := withFeatures(wire.RefusedFeatures)
	tell := func(backdate bool, r wire.Refused) error {
		next, err := declared(s, wire.Declaration{Backdate: backdate, Machines: []wire.Machine{}, Refused: &r})
		if err == nil {
			s = next
		}
		return err
	}
	expect := func(metric, match string, to int64, want int) {
		t.Helper()
		matchers, err := ParseMatchers(match)
		if got := s.RefusedAmong(metric, matchers, wire.Span{From: to - 10, To: to}); err != nil || len(got) != want {
			t.Errorf("%s%s up to %d meets %d, want %d; error %v", metric, match, to, len(got), want, err)
		}
	}
	from := max(s.Horizon, 0) + 100
	err := tell(false, wire.Refused{Site: "ayr", By: "a", Machine: "n1", Metrics: []string{"jobs", "node_*"}, From: from, To: from + 100})
	expect("jobs", "", from+1, 1)
	expect("node_load1", `{machine="n1"}`, from+1, 1)
	for metric, match := range map[string]string{"load": "", "jobs": `{site="troon"}`, "node_load1": `{machine="n2"}`} {
		expect(metric, match, from+1, 0)
	}
	expect("jobs", "", from, 0)
	expect("jobs", "", from+110, 0)
	for i := range 2 * maxSiteRefused {
		err = errors.Join(err, tell(false, wire.Refused{Site: "bude", By: fmt.Sprint(i), Metrics: []string{"load"}, From: from}))
	}
	expect("load", "", from+1, maxSiteRefused+1)
	for i := range 2 * maxSiteRefused {
		err = errors.Join(err, tell(false, wire.Refused{Site: "bude", By: fmt.Sprint(i)}))
	}
	expect("load", "", from+1, 1)
	if !wire.HasCode(tell(false, wire.Refused{Site: "bude"}), wire.CodeBackdated) || checkRefused(&wire.Refused{Site: "bude"}, []string{"ayr"}) == nil {
		t.Error("a write token may speak for others")
	}
	if err = errors.Join(err, tell(true, wire.Refused{Site: "bude"})); err != nil || len(s.Refused()) != 1 {
		t.Errorf("got %v, %v", s.Refused(), err)
	}
}

func TestARefusalRaisesTheVersion(t *testing.T) {
	s, err := declared(withFeatures(wire.RefusedFeatures), wire.Declaration{Machines: []wire.Machine{
		{Name: "n1", Site: "ayr", Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	refused, ended := wire.Refused{Site: "ayr", By: "a", Metrics: []string{"jobs"}, From: max(s.Horizon, 0) + 100}, wire.Refused{Site: "ayr", By: "a"}
	first := s.Version
	for i, r := range []wire.Refused{refused, refused, ended, ended} {
		s, err = declared(s, wire.Declaration{Machines: []wire.Machine{}, Refused: &r})
		if want := first + 1 + uint64(i/2); err != nil || s.Version != want {
			t.Fatalf("after word %d, got version %d and %v, want %d", i, s.Version, err, want)
		}
	}
}
