package backup

import (
	"bytes"
	"reflect"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestABackupKeepsAllThatIsDeclaredBeforeItReads(t *testing.T) {
	t.Parallel()
	old, fresh := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	spans := map[string][]client.Span{"load": {{From: t0, To: t0 + 9*period}}}
	load := func(s client.Stream) map[string]client.Stream { return map[string]client.Stream{"load": s} }
	changes := []client.Machine{
		{Name: "unaware", Unaware: spans},
		{Name: "lost", GivenUp: spans},
		{Name: "former", Streams: load(client.Stream{FormerHold: 9 * period})},
		{Name: "wider", Streams: load(client.Stream{Max: new(client.Float(99))})},
		{Name: "broken", Streams: load(client.Stream{Highest: new(client.Float(99))})},
		{Name: "waiting", Streams: load(client.Stream{Waiting: new(int64(t0 - period))})},
		{Name: "history", Streams: load(client.Stream{History: new(int64(t0 - period))})},
	}
	for _, m := range changes {
		stream := client.Stream{Period: period, Hold: period, FormerHold: 6 * period, Max: new(client.Float(9))}
		declare(t, old, client.Machine{Name: m.Name, Site: "ayr", Start: new(int64(t0)), Streams: load(stream)})
	}
	// The first report of progress comes after the listing, and before any read.
	var file bytes.Buffer
	change := sync.OnceFunc(func() { declare(t, old, changes...) })
	_, err := Write(t.Context(), old, &file, func(_, _ int64) { change() })
	check(t, err)
	restore(t, fresh, file.Bytes())
	got, err := fresh.Machines(t.Context(), "")
	check(t, err)
	want, err := old.Machines(t.Context(), "")
	check(t, err)
	for i, m := range want.Machines {
		if !reflect.DeepEqual(got.Machines[i], m) {
			t.Errorf("got %+v, want %+v", got.Machines[i], m)
		}
	}
}
