package catalog

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestTermsAreRefusedSoonAfterTheyPassTheQuota(t *testing.T) {
	d := &wire.Declaration{}
	for _, m := range crowd("ayr", 0, 10, 128, 1).Machines {
		m.Term = 1
		d.Machines = append(d.Machines, m)
		for term := 2; term <= 500; term++ {
			d.Machines = append(d.Machines, wire.Machine{Name: m.Name, Term: term, Since: new(now + 60_000 + int64(term))})
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := founded("", "", "").Draft(now).DeclareWithin(d, Quota{All: 1 << 30, Site: 1 << 20})
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; !wire.HasCode(err, wire.CodeTooLarge) || took > 64 {
		t.Errorf("got %v after %d MiB", err, took)
	}
}

func TestSitesThatInventMetricsLeaveNamesToOthers(t *testing.T) {
	s, names := founded("", "", ""), 0
	invent := func(site string, n int, quota Quota) error {
		m := wire.Machine{Name: fmt.Sprint("m", names), Site: site, Streams: map[string]wire.Stream{}}
		for range n {
			m.Streams[fmt.Sprint("job_", names)], names = wire.Stream{Period: wire.Hour}, names+1
		}
		draft := s.Draft(now)
		err := draft.DeclareWithin(&wire.Declaration{Machines: []wire.Machine{m}}, quota)
		if err == nil {
			s = s.Apply(draft.Change())
		}
		return err
	}
	for _, site := range []string{"ayr", "bude", "oban"} {
		for invent(site, 1000, WriteQuota) == nil {
		}
	}
	if err := firstError(invent("troon", 100, WriteQuota), invent("ayr", 1000, AdminQuota)); err != nil {
		t.Error(err)
	}
}
