package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestARestoreIntoAnotherArchiveMustBeAskedFor(t *testing.T) {
	t.Parallel()
	old, other := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	declare(t, other, hourly("n1", "ayr", new(int64(t0)), 64), hourly("x1", "elsewhere", new(int64(t0)), 64))
	declare(t, old, hourly("n1", "ayr", new(int64(t0)), 64))
	write(t, old, client.Write{Runs: []client.Run{eights("n1", t0, 24)}})
	file := backUp(t, old)

	_, err := Options{}.Restore(t.Context(), other, bytes.NewReader(file), quietly)
	listing, listErr := other.Machines(t.Context(), "")
	if check(t, listErr); !errors.Is(err, ErrForeign) || len(listing.Machines) != 2 {
		t.Fatalf("got %v, and the archive has %+v", err, listing.Machines)
	}
	if restored := restore(t, other, file); restored.Saved != 24 {
		t.Errorf("a merge saves %d readings", restored.Saved)
	}
	_, err = Options{}.Restore(t.Context(), other, bytes.NewReader(file), quietly) // as after an interruption
	check(t, err)
	_, err = Options{}.Restore(t.Context(), old, bytes.NewReader(file), quietly)
	check(t, err)
}

func TestWhichArchivesAreForeign(t *testing.T) {
	const began = 1000
	machine := func(name, site string, start int64) client.Machine { return hourly(name, site, &start, 64) }
	type machines = []client.Machine
	n1, named := machine("n1", "ayr", 0), []string{"own", "parent"}
	fresh, used := wire.Lineage{ID: "x", FirstDeclared: began}, wire.Lineage{ID: "x", FirstDeclared: 1}
	own := wire.Lineage{ID: "own", FirstDeclared: 1}
	copied := wire.Lineage{ID: "x", RestoredFrom: []string{"y"}, FirstDeclared: began}
	for name, c := range map[string]struct {
		archives []string
		lineage  wire.Lineage
		has      machines
		foreign  bool
	}{
		"an empty one":               {named, wire.Lineage{ID: "x"}, nil, false},
		"its own":                    {named, own, machines{machine("x", "troon", 0)}, false},
		"one in use, with its names": {named, used, machines{n1}, true},
		"the one that it copies":     {named, wire.Lineage{ID: "parent", FirstDeclared: 1}, machines{n1}, true},
		"a copy of another":          {named, copied, machines{n1}, true},
		"a new one, with its agent":  {named, fresh, machines{n1}, true},
		"a new one, with its site":   {named, fresh, machines{machine("x", "ayr", 0)}, true},
		"a new one, with its name":   {named, fresh, machines{machine("n1", "troon", 0)}, true},
		"a new one, with a new site": {named, fresh, machines{machine("x", "troon", began)}, true},
		"a new one, with other past": {named, fresh, machines{machine("x", "troon", 0)}, true},
		"format 1 and its own":       {nil, used, machines{n1, machine("x", "ayr", began)}, false},
		"format 1 and a namesake":    {nil, used, machines{machine("n1", "ayr", 5)}, true},
		"format 1 and more machines": {nil, used, machines{n1, machine("x", "ayr", 0)}, true},
	} {
		known := map[string]terms{}
		for _, m := range c.has {
			known[m.Name] = terms{m}
		}
		r := restorer{header: &Header{Began: began, Archives: c.archives}, lineage: c.lineage, target: target{machines: known}}
		err := r.checkKin([]terms{{n1}})
		if errors.Is(err, ErrForeign) != c.foreign {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnArchiveWithOnlyTheBackupsDeclarationsCountsAsEmpty(t *testing.T) {
	t.Parallel()
	old, blank, used := newStory(t), newStory(t), newStory(t)
	old.run("n1", 0, 1)
	file := backUp(t, old.Client)
	blank.declare(hourly("n1", "ayr", new(day(0)), 128))
	used.declare(hourly("n1", "ayr", new(day(0)), 128))
	used.write("n1", 0, 1, 2)
	blank.waits(old.id(), "ayr")
	for s, want := range map[story]error{blank: nil, used: ErrForeign} {
		if _, err := (Options{}).Restore(t.Context(), s.Client, bytes.NewReader(file), quietly); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
