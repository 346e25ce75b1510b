package keeper

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestTheTimeIsWitnessedOnlyWhileMostSitesAgree(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		c := formed(t, 3, func(cfg *Config) {
			cfg.Now = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
		})
		var d wire.Declaration
		for _, site := range []string{"ayr", "bude", "cork", "deal"} {
			d.Machines = append(d.Machines, wire.Machine{Name: site, Site: site, Streams: map[string]wire.Stream{"jobs": {Period: 1000}}})
		}
		if _, err := c.node("n1").Declare(t.Context(), d); err != nil {
			t.Fatal(err)
		}
		expect := func(want bool, when string) {
			t.Helper()
			time.Sleep(3 * time.Second)
			if got := c.node("n3").IsTimeWitnessed(); got != want {
				t.Errorf("%s, witnessed is %v", when, got)
			}
		}
		say := func(site string, ahead time.Duration) {
			c.node("n1").NoteSiteTime(site, time.Now().Add(ahead).UnixMilli())
		}
		say("ayr", 0)
		say("bude", 0)
		say("undeclared", 0)
		expect(false, "with half of the sites heard")
		say("cork", time.Minute)
		expect(false, "beside a site that differs")
		say("deal", 0)
		expect(true, "with three of four")
		lead.Store(int64(20 * time.Second))
		expect(false, "after the nodes' clocks have stepped")
		lead.Store(0)
		expect(true, "after they have stepped back")
	})
}
