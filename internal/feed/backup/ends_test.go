package backup

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// The sample of format 2 with ends is of this very archive.
func TestSourcesThatEndDuringABackupKeepTheirEnds(t *testing.T) {
	t.Parallel()
	old := nodetest.Start(t, 3).Client()
	fill(t, old, 18)
	end := new(int64(t0 + (slots+2)*period))
	var changes []client.Machine
	for i := range 18 {
		switch name := fmt.Sprintf(`n%d.(a|"b)`, i); {
		case i%3 == 0: // it is retired already
		case i < 6:
			changes = append(changes, client.Machine{Name: name, End: end})
		case i < 12:
			changes = append(changes, client.Machine{Name: name, Streams: map[string]client.Stream{"load": {End: end}}})
		default:
			changes = append(changes, client.Machine{Name: name, Term: 2, Since: end, Site: "troon"})
		}
	}
	// The first report of progress comes after the listing, and before any read.
	var file bytes.Buffer
	change := sync.OnceFunc(func() { declare(t, old, changes...) })
	totals, err := Write(t.Context(), old, &file, func(_, _ int64) { change() })
	check(t, err)
	sample, err := os.ReadFile("testdata/ends2.backup")
	check(t, err)
	fresh := nodetest.Start(t, 3).Client()
	for _, backup := range [][]byte{sample, file.Bytes()} {
		want := Restored{Held: totals, Saved: totals.Readings}
		if got := restore(t, fresh, backup); totals.Sources != 2*18 || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
		expectEqualButForLate(t, fresh, old)
	}
}
