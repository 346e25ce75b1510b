package catalog

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func withFeatures(features placement.Features) *Catalog {
	s := founded("", "", "")
	s.cluster.Features = features
	return s
}

// The past of the machine in these tests has so many slots of a second.
const pastSlots, pastStart = 900, now - model.Hour

func slots(from, to int) wire.Span {
	return wire.Span{From: pastStart + 1000*int64(from), To: pastStart + 1000*int64(to)}
}

func withPast(t *testing.T, s *Catalog) *Catalog {
	streams := map[string]wire.Stream{"a": {Period: wire.Second}}
	return corrected(t, s, wire.Machine{Site: "ayr", Start: new(int64(pastStart)), Streams: streams})
}

func corrected(t *testing.T, s *Catalog, m wire.Machine) *Catalog {
	t.Helper()
	m.Name = "m"
	next, err := declare(t, s, &wire.Declaration{Backdate: true, Seen: s.Version, Machines: []wire.Machine{m}})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func retracting(spans ...wire.Span) wire.Machine {
	return wire.Machine{Retracted: map[string][]wire.Span{"a": spans}}
}

func restoredInto(t *testing.T, s, backup *Catalog) *Catalog {
	t.Helper()
	next, err := declare(t, s, &wire.Declaration{Backdate: true, Restore: new(wire.Restore), Machines: backup.Listing(nil).Machines})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func retractedSlots(s *Catalog) (retracted [pastSlots]bool) {
	for _, m := range s.Terms("m") {
		own := model.Span{From: m.Streams[0].Start, To: m.Streams[0].End}
		for _, span := range m.Streams[0].retracted() {
			for span = span.Intersect(own); !span.Empty(); span.From += 1000 {
				retracted[(span.From-pastStart)/1000] = true
			}
		}
	}
	return retracted
}

// The clock stands still throughout, so the order rests on the dates alone.
func TestBackupsInAnyOrderLeaveWhatTheNewestShows(t *testing.T) {
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), withPast(t, withFeatures(placement.ToldFeatures))
		var want [pastSlots]bool
		var backups []*Catalog
		for step := range 12 {
			from := random.IntN(pastSlots - 200)
			to := from + 1 + random.IntN(200)
			m := retracting(slots(from, to))
			switch random.IntN(6) {
			case 0:
				m, to = wire.Machine{Term: len(s.Terms("m")) + 1, Since: new(slots(70*(step+1), 0).From)}, from
			case 1:
				m, to, want = wire.Machine{TakeBack: []string{"a"}}, from, [pastSlots]bool{}
			case 2:
				m.TakeBack, want = []string{"a"}, [pastSlots]bool{}
			}
			for ; from < to; from++ {
				want[from] = true
			}
			if s = corrected(t, s, m); retractedSlots(s) != want {
				t.Fatalf("seed %d, step %d: the list is %+v", seed, step, s.Corrections("m"))
			}
			backups = append(backups, s)
		}
		random.Shuffle(len(backups), reflect.Swapper(backups))
		into := withFeatures(placement.ToldFeatures)
		for _, backup := range backups {
			into = restoredInto(t, into, backup)
		}
		if retractedSlots(into) != want {
			t.Fatalf("seed %d: the restores leave\n%+v, and not\n%+v", seed, into.Corrections("m"), s.Corrections("m"))
		}
		for _, backup := range backups {
			if retractedSlots(restoredInto(t, s, backup)) != want {
				t.Fatalf("seed %d: a backup changes its own archive", seed)
			}
		}
		if again := restoredInto(t, withFeatures(placement.ToldFeatures), s); !slices.Equal(again.Corrections("m"), s.Corrections("m")) {
			t.Fatalf("seed %d: a restore gives\n%+v for\n%+v", seed, again.Corrections("m"), s.Corrections("m"))
		}
	}
}

func TestATakeBackOutlastsABackupFromBeforeTheUpgrade(t *testing.T) {
	earlier := corrected(t, withPast(t, withFeatures(placement.CheckedFeatures)), retracting(slots(10, 20)))
	if earlier.Machine("m").Corrections != nil {
		t.Error("a list is stored that the program before would refuse")
	}
	s := corrected(t, earlier.In(withFeatures(placement.ToldFeatures).cluster), retracting(slots(30, 40)))
	if got := retractedSlots(s); !got[10] || !got[30] {
		t.Fatalf("the list is %+v", s.Corrections("m"))
	}
	s = restoredInto(t, corrected(t, s, wire.Machine{TakeBack: []string{"a"}}), earlier)
	if retractedSlots(s) != [pastSlots]bool{} {
		t.Errorf("the list is %+v", s.Corrections("m"))
	}
}

func TestTheListStaysWithinItsLimitAndLosesNoSpan(t *testing.T) {
	s := withPast(t, withFeatures(placement.ToldFeatures))
	order := rand.New(rand.NewPCG(1, 0)).Perm(pastSlots / 3)
	for _, i := range order {
		s = corrected(t, s, retracting(slots(3*i, 3*i+1)))
	}
	got := retractedSlots(s)
	if n := len(s.Corrections("m")); n > wire.MaxRetracted || slices.ContainsFunc(order, func(i int) bool { return !got[3*i] }) {
		t.Errorf("%d corrections retract %v", n, got)
	}
	if again := corrected(t, s, s.Listing(nil).Machines[0]); again.Version != s.Version {
		t.Error("declaring the listing changes it")
	}
}

func TestUnknownCorrectionsAreRefused(t *testing.T) {
	for _, c := range []wire.Correction{
		{Kind: "void", To: 1}, {Kind: wire.Retracted}, {Kind: wire.TakenBack, Of: wire.Unfounded, To: 1},
		{Kind: wire.Retracted, Of: wire.Retracted, To: 1}, {Kind: wire.ResetAway, From: 2, To: 1}, {Kind: wire.Doubted, To: 1, Made: -1},
	} {
		d := wire.Declaration{Machines: []wire.Machine{{Name: "m", Corrections: []wire.Correction{c}}}}
		if err := Validate(&d); !wire.HasCode(err, wire.CodeInvalid) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestALongListCountsAsEffortForEachEntry(t *testing.T) {
	const terms = 300
	s := withPast(t, withFeatures(placement.ToldFeatures))
	d := &wire.Declaration{Backdate: true}
	for term := 2; term <= terms; term++ {
		d.Machines = append(d.Machines, wire.Machine{Name: "m", Term: term, Since: new(slots(term*10, 0).From)})
	}
	s, err := declare(t, s, d)
	if err != nil {
		t.Fatal(err)
	}
	for i := range d.Machines {
		d.Machines[i] = wire.Machine{Name: "m", Term: i + 2}
	}
	if err := s.CheckEffort(d); err != nil {
		t.Errorf("with no list: %v", err)
	}
	s.Machine("m").Corrections = make([]Correction, terms*wire.MaxRetracted)
	if s.CheckEffort(d) == nil {
		t.Error("every entry may go through the list")
	}
	if err := s.CheckEffort(&wire.Declaration{Machines: d.Machines[:1]}); err != nil {
		t.Errorf("one entry: %v", err)
	}
}

// Trying every divisor of these intervals would take hours.
func TestAPrimeIntervalIsJudgedAtOnce(t *testing.T) {
	const prime = 20_000_000_089
	for range maxStreams {
		if s := (Source{Stream: &Stream{Period: 1, Hold: prime + prime/2}}); !s.hasStatingProducer() {
			t.Fatal("a relay would declare that hold")
		}
	}
}
