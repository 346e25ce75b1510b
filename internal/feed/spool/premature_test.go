package spool

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

func TestDoubtOfAFastClockIsStoredByTheClockAsItIsSet(t *testing.T) {
	t.Parallel()
	// A test cannot set the clock. To this source, it has been set 45 s ahead since the note was made.
	source := new(*sampleSource)
	source.premature = premature{spans: []model.Span{{From: 840_000, To: 960_000}}, arrived: 780_000, lead: 15_000, step: -45_000}
	tx := &Tx{spool: &Spool{opened: time.Now()}}
	tx.FollowClock(source)
	tx.FollowClock(source)
	stored, err := decodeSource(1, encodeSource(source))
	if err != nil {
		t.Fatal(err)
	}
	if p := stored.premature; p.lead > -29_000 || p.lead < -31_000 || p.arrived+p.lead != 795_000 {
		t.Errorf("got %+v, want a lead of -30 s at 825 s", p)
	}
}
