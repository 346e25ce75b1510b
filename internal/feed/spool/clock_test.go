package spool

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestASourceKnowsAllThatItsClockHasPutAhead(t *testing.T) {
	s := open(t, t.TempDir())
	for slot := range int64(6) { // the clock stepped by little more than a slot, so the epoch went on
		_, err := take(s, 1, slot)
		must(t, err)
	}
	source := s.sources[0]
	s.rewind(source, origin+60_000, origin+90_000)
	if !source.ahead.contains(origin + 150_000) {
		t.Errorf("after a small step, %v is ahead", source.ahead)
	}
	source.Epoch, source.Next = origin+model.Day, origin+model.Day+30_000
	s.rewind(source, origin+120_000, origin+120_000)
	if !source.ahead.contains(origin+150_000) || source.ahead.contains(origin+model.Hour) {
		t.Errorf("after a second step, %v is ahead", source.ahead)
	}
}

func TestAFastClockPutsOffNoStartAndNoTerm(t *testing.T) {
	s := open(t, t.TempDir())
	s.cfg.OwnMachine = true
	now := time.Now().UnixMilli()
	_, err := take(s, 1, (now+5*int64(client.Minute)-origin)/30_000)
	must(t, err)
	d := &declarer{Spool: s, now: now, skew: -5 * int64(client.Minute), tried: map[string]bool{}}
	if start := *d.newStream(s.sources[0]).Start; start > now {
		t.Errorf("the machine would start in %d ms", start-now)
	}
	s.cfg.Site = "troon"
	_, err = take(s, 1, (now+model.Hour-origin)/30_000)
	must(t, err)
	d.holding, d.skew = map[uint64]bool{}, 0
	d.known = map[string][]client.Machine{"n0": {{Name: "n0", Term: 1, Start: &now}}}
	move := &ask{entry: client.Machine{Name: "n0"}, family: []Source{*s.sources[0]}}
	if d.holdBack([]*ask{move}); *move.entry.Since > now+client.MaxAhead {
		t.Errorf("the term would begin in %d ms", *move.entry.Since-now)
	}
	s.sources[0].wantsTerm, d.known["n0"][0].End = true, new(now-model.Hour)
	d.copies = []Source{*s.sources[0]}
	s.sources[0].voids = []void{{s.nextID, span{0, now + client.MaxAhead}}} // which leaves the reading of an hour ahead
	if asks, err := d.planTerms(d.needsTerm); err != nil || len(asks) != 1 || asks[0].returned > now {
		t.Errorf("a retired machine would not return by now: %v, %v", asks, err)
	}
}

func TestOnlyAClockThatIsSurelyOffGetsAWarning(t *testing.T) {
	asked := time.UnixMilli(origin)
	for _, c := range []struct {
		theirs, took time.Duration
		want         string
	}{
		{10 * time.Millisecond, 20 * time.Millisecond, "level=INFO"},
		{9 * time.Second, 10 * time.Second, "level=INFO"},
		{-5 * time.Second, 20 * time.Millisecond, "level=WARN.* ahead=5.0"},
		{5 * time.Second, 20 * time.Millisecond, "level=WARN.* ahead=-4.9"},
	} {
		var log strings.Builder
		s := &Spool{cfg: Config{Log: slog.New(slog.NewTextHandler(&log, nil))}}
		s.reportOffset(wire.Times{Now: asked.Add(c.theirs).UnixMilli()}, asked, asked.Add(c.took))
		if !regexp.MustCompile(c.want).MatchString(log.String()) {
			t.Errorf("%+v: got %s", c, &log)
		}
	}
}
