package contact

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestTheGreatestBacklogLastsUntilItsProducerHasCaughtUpOrFallsSilent(t *testing.T) {
	now := time.UnixMilli(1000)
	book := NewBook(func() time.Time { return now })
	tell := func(name string, backlog wire.Duration) {
		book.Introduced(wire.ParseIntroduction(wire.Introduction{Site: "ayr", Name: name, Version: "v1", Backlog: backlog}.String()))
	}
	expect := func(name string, backlog wire.Duration) {
		t.Helper()
		if got := book.Report().Sites[0]; got.Behind != name || got.Backlog != backlog {
			t.Errorf("%q is %s behind, want %q and %s", got.Behind, got.Backlog, name, backlog)
		}
	}
	tell("a & b", wire.Hour)
	tell("c", 0)
	expect("a & b", wire.Hour)
	tell("a & b", 0)
	expect("", 0)
	tell("c", wire.Hour)
	now = now.Add(6 * time.Minute)
	expect("", 0)
	tell("d", wire.Minute)
	expect("d", wire.Minute)
}

func TestVersionsAreFewAndRecent(t *testing.T) {
	now := time.UnixMilli(1000)
	book := NewBook(func() time.Time { return now })
	for i := range 100 {
		book.Introduced(wire.Introduction{Site: "ayr", Version: fmt.Sprint(i)})
	}
	if got := book.Report().Sites[0].Versions; len(got) != maxVersions {
		t.Errorf("it keeps %q", got)
	}
	now = now.Add(2 * time.Hour)
	book.Introduced(wire.Introduction{Site: "ayr", Version: "new"})
	if got := book.Report().Sites[0].Versions; !reflect.DeepEqual(got, []string{"new"}) {
		t.Errorf("it keeps %q", got)
	}
}

func TestMergingTakesTheLatestAndOnlyTheListedSites(t *testing.T) {
	got := Merge([]wire.Sites{
		{Since: 5, Backup: 7, Sites: []wire.SiteContact{{Site: "b", Heard: 9, Refused: 3, Refusal: "old", Versions: []string{"2"}}, {Site: "hidden", Heard: 1}}},
		{Unheard: []string{"n2"}},
		{Since: 2, Sites: []wire.SiteContact{{Site: "b", Heard: 8, Refused: 4, Refusal: "new", Backlog: 6, Behind: "x", Versions: []string{"2", "1"}}}},
	}, map[string]int{"b": 2, "a": 1})
	want := wire.Sites{Since: 2, Backup: 7, Unheard: []string{"n2"}, Sites: []wire.SiteContact{
		{Site: "a", Machines: 1},
		{Site: "b", Machines: 2, Heard: 9, Refused: 4, Refusal: "new", Backlog: 6, Behind: "x", Versions: []string{"1", "2"}},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
