package inventory

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestOnlyAHoldThatShortensUnderAProducerIsMarked(t *testing.T) {
	hold := func(hold wire.Duration) map[string]wire.Stream {
		return map[string]wire.Stream{"a": {Period: wire.Second, Hold: hold}}
	}
	first := wire.Machine{Name: "m", Term: 1, Site: "ayr", Start: new(int64(now - model.Day)), Streams: hold(wire.Minute)}
	term := func(since int64, length wire.Duration) []wire.Machine {
		return []wire.Machine{{Name: "m", Term: 2, Since: &since, Streams: hold(length)}}
	}
	whole := term(now-model.Hour, wire.Second)
	whole[0].Site = "ayr"
	for name, c := range map[string]struct {
		features Features
		next     wire.Declaration
		marked   bool
	}{
		"a shorter hold":    {CheckedFeatures, wire.Declaration{Machines: term(now+model.Hour, wire.Second)}, true},
		"a longer one":      {CheckedFeatures, wire.Declaration{Machines: term(now+model.Hour, wire.Hour)}, false},
		"a backdated term":  {CheckedFeatures, wire.Declaration{Machines: term(now-model.Hour, wire.Second), Backdate: true}, true},
		"a listed one":      {CheckedFeatures, wire.Declaration{Machines: whole, Backdate: true}, false},
		"before an upgrade": {FirstFeatures, wire.Declaration{Machines: term(now+model.Hour, wire.Second)}, false},
	} {
		s := founded("a", "b", "c")
		s.Features = c.features
		s, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: []wire.Machine{first}})
		if err == nil {
			s, err = declare(t, s, &c.next)
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if m := s.Machine("m"); (m.Streams[0].FormerHold == int64(wire.Minute)) != c.marked {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}
