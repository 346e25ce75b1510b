package query

import (
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestASilenceIsBlamedOnTheLinkOnlyOnceTheSiteIsOverdue(t *testing.T) {
	const since, patience = 100, 65
	for _, c := range []struct {
		heard, refused, now int64
		want                string
	}{
		{99, 0, 160, wire.CauseNotDue},
		{99, 0, 170, wire.CauseLink},
		{0, 0, 170, wire.CauseLink},
		{99, 130, 140, wire.CauseToken},
		{162, 0, 170, wire.CauseSilent},
		{162, 0, 300, wire.CauseLink},
		{192, 200, 900, wire.CauseSilent},
	} {
		if got := causeOfSilence(wire.SiteContact{Heard: c.heard, Refused: c.refused}, since, patience, c.now); got != c.want {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}
