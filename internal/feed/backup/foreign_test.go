package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestARestoreIntoAnotherArchiveMustBeAskedFor(t *testing.T) {
	t.Parallel()
	old, other := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	declare(t, old, hourly("n1", "ayr", new(int64(t0)), 64))
	write(t, old, client.Write{Runs: []client.Run{eights("n1", t0, 24)}})
	file := backUp(t, old)
	declare(t, other, hourly("x1", "elsewhere", new(int64(t0)), 64))

	_, err := RestoreOwn(t.Context(), other, bytes.NewReader(file), quietly)
	listing, listErr := other.Machines(t.Context(), "")
	if check(t, listErr); !errors.Is(err, ErrForeign) || len(listing.Machines) != 1 {
		t.Fatalf("got %v, and the archive has %+v", err, listing.Machines)
	}
	if restored := restore(t, other, file); restored.Saved != 24 {
		t.Errorf("a merge saves %d readings", restored.Saved)
	}
	_, err = RestoreOwn(t.Context(), other, bytes.NewReader(file), quietly) // as after an interruption
	check(t, err)
}

func TestWhichArchivesAreForeign(t *testing.T) {
	const began = 1000
	backup := []client.Machine{hourly("n1", "ayr", new(int64(0)), 64)}
	for _, c := range []struct {
		name, site string
		start      int64
		want       bool
	}{{"x", "troon", 0, true}, {"n1", "troon", 0, false}, {"x", "ayr", 0, false}, {"x", "troon", began, false}} {
		archive := map[string]terms{c.name: {hourly(c.name, c.site, &c.start, 64)}}
		if foreign(backup, began, archive) != c.want {
			t.Errorf("%+v", c)
		}
	}
	if foreign(backup, began, nil) {
		t.Error("an empty archive is foreign")
	}
}
