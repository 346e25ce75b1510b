package catalog

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestASiteCannotCrowdOutTheWaitsOfOthers(t *testing.T) {
	var waits []wire.Wait
	for i := range 100 {
		waits = append(waits, wire.Wait{Archive: fmt.Sprint("a", i), Site: "bude"})
	}
	waits = append(waits, wire.Wait{Archive: "a", Site: "ayr"}, wire.Wait{Archive: "a", Site: "troon"})
	s, err := declared(withFeatures(placement.ToldFeatures), wire.Declaration{Machines: []wire.Machine{}, Waits: waits})
	if err != nil || len(s.Waits()) != maxSiteWaits+2 || s.Version != 0 {
		t.Errorf("version %d has %v, %v", s.Version, s.Waits(), err)
	}
	if err := CheckWaits(waits, []string{"ayr", "bude"}); !wire.HasCode(err, wire.CodeForbidden) {
		t.Errorf("a token without troon gets %v", err)
	}
}

func TestWaitsThatAreMalformedOrNeedAnAdministrator(t *testing.T) {
	for code, d := range map[string]wire.Declaration{
		wire.CodeInvalid:   {Machines: []wire.Machine{}, Waits: []wire.Wait{{Archive: "a; rm", Site: "ayr"}}},
		wire.CodeBackdated: {Machines: []wire.Machine{}, NoRestoreOf: []string{"a"}},
	} {
		if _, err := declared(newArchive(), d); !wire.HasCode(err, code) {
			t.Errorf("%+v gives %v", d, err)
		}
	}
}
