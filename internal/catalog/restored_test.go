package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// declared returns the snapshot after a declaration, as a node has it that read it from its disk.
func declared(s *Catalog, d wire.Declaration) (*Catalog, error) {
	draft := s.Draft(0)
	if err := Validate(&d); err != nil {
		return s, err
	}
	if err := draft.Declare(&d); err != nil {
		return s, err
	}
	whole := s.Apply(draft.Change()).Whole()
	return Empty().In(s.cluster).Apply(whole), nil
}

func TestTimeThatNoBackupCoveredIsForgotten(t *testing.T) {
	s := newArchive()
	for _, step := range []struct{ restored, forgotten []wire.Span }{
		{nil, nil},
		{[]wire.Span{{From: 50, To: 60}}, []wire.Span{{To: 50}}},
		{nil, []wire.Span{{To: 50}}},
		{[]wire.Span{{From: 10, To: 30}}, []wire.Span{{To: 10}, {From: 30, To: 50}}},
		{[]wire.Span{{From: 30, To: 55}, {From: 0, To: 12}}, nil},
	} {
		var err error
		s, err = declared(s, wire.Declaration{Backdate: true, Machines: []wire.Machine{}, Restored: step.restored})
		if got := s.Forgotten(); err != nil || !slices.Equal(got, step.forgotten) {
			t.Fatalf("after %v: %v is forgotten, want %v: %v", step.restored, got, step.forgotten, err)
		}
	}
	_, err := declared(s, wire.Declaration{Machines: []wire.Machine{}, Restored: []wire.Span{{To: 1}}})
	if !wire.HasCode(err, wire.CodeBackdated) {
		t.Errorf("without backdate: %v", err)
	}
}

func TestARestoreLetsWhatWasLostBeDeclaredFromItsStart(t *testing.T) {
	const hour, backedUp = 3_600_000, now - 10*3_600_000
	machine := func(name string, start int64) *wire.Declaration {
		streams := map[string]wire.Stream{"load": {Period: wire.Second}}
		return &wire.Declaration{Machines: []wire.Machine{{Name: name, Site: "ayr", Start: &start, Streams: streams}}}
	}
	for _, c := range []struct {
		what         string
		oldest, asks int64
		allowed      bool
	}{
		{"since the backup", now, backedUp + hour, true},
		{"before the backup", now, backedUp - hour, false},
		{"before this archive began", backedUp + 2*hour, backedUp + hour, true},
		{"while this archive ran", backedUp + 2*hour, backedUp + 3*hour, false},
		{"in an archive that was never lost", backedUp - hour, backedUp + hour, false},
	} {
		own, backup := machine("own", c.oldest), machine("restored", backedUp-5*hour)
		own.Backdate, backup.Backdate, backup.Restored = true, true, []wire.Span{{To: backedUp}}
		s, err := declare(t, newArchive(), own)
		if err == nil {
			s, err = declare(t, s, backup)
		}
		if err != nil {
			t.Fatal(err)
		}
		_, err = declare(t, Empty().In(s.cluster).Apply(s.Whole()), machine("lost", c.asks))
		if c.allowed && err != nil || !c.allowed && !wire.HasCode(err, wire.CodeBackdated) {
			t.Errorf("%s: got %v", c.what, err)
		}
	}
}

func TestOuterSpacesAreRefusedUnlessStored(t *testing.T) {
	load := map[string]wire.Stream{"load": {Period: wire.Second}}
	for _, m := range []wire.Machine{
		{Name: " n1", Site: "north", Streams: load},
		{Name: "n1", Site: "north ", Streams: load},
		{Name: "n1", Site: "north", Streams: map[string]wire.Stream{"load\u00a0": {Period: wire.Second}}},
		{Name: "n1", Site: "north", Labels: map[string]string{"gpu": "a100 "}, Streams: load},
	} {
		s, err := declared(newArchive(), wire.Declaration{Backdate: true, Machines: []wire.Machine{m}})
		if !wire.HasCode(err, wire.CodeInvalid) || !strings.Contains(err.Error(), "a space") {
			t.Errorf("%+v: %v", m, err)
		}
		if s, err = declared(s, wire.Declaration{Backdate: true, Machines: []wire.Machine{m}, Restored: []wire.Span{{To: 1}}}); err != nil {
			t.Errorf("restoring %+v: %v", m, err)
		}
		sibling := m
		sibling.Name = "n2"
		if _, err = declared(s, wire.Declaration{Machines: []wire.Machine{m, sibling}}); err != nil {
			t.Errorf("%+v, once stored: %v", m, err)
		}
	}
}

func newArchive() *Catalog {
	return Empty().In(placement.Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, ""))
}

func TestARestoreLetsALostTermBeginWhenItDid(t *testing.T) {
	const hour, backedUp = 3_600_000, now - 10*3_600_000
	streams := map[string]wire.Stream{"load": {Period: wire.Second}}
	s, err := declare(t, newArchive(), &wire.Declaration{
		Backdate: true, Restored: []wire.Span{{To: backedUp}},
		Machines: []wire.Machine{{Name: "m", Site: "ayr", Start: new(int64(backedUp - 5*hour)), Streams: streams}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for since, allowed := range map[int64]bool{backedUp + hour: true, backedUp - hour: false} {
		_, err := declare(t, s, &wire.Declaration{Machines: []wire.Machine{{Name: "m", Term: 2, Since: &since, Site: "troon"}}})
		if (err == nil) != allowed {
			t.Errorf("%d ms after the backup: got %v", since-backedUp, err)
		}
	}
}
