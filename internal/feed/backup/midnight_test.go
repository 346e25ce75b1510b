package backup

import (
	"bytes"
	"net/http"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// beforeWrites calls a function before it sends a write.
type beforeWrites func()

func (f beforeWrites) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/write" {
		f()
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestADayThatExpiresDuringARestoreCostsNoOther(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("runs", 0, 6)
	old.run("paused", 0, 1)
	resumed := eights("paused", day(4), 24)
	resumed.Seq = 25
	write(t, old.Client, client.Write{Runs: []client.Run{resumed}})
	old.run("retired", 0, 1)
	old.declare(client.Machine{Name: "retired", End: new(day(1))})
	file := backUp(t, old.Client)

	cluster := nodetest.Start(t, 3)
	fresh := story{t, cluster.Client()}
	// A single node, since another may take a write before it has heard of the new horizon.
	midnight := beforeWrites(sync.OnceFunc(func() { story{t, cluster.Client(0)}.expireBefore(2) }))
	c, err := client.New(client.Config{URLs: []string{cluster.URL(0)}, Transport: midnight})
	check(t, err)
	defer c.Close()
	var done, total int64
	restored, err := Restore(t.Context(), c, bytes.NewReader(file), func(d, t int64) { done, total = d, t })
	if check(t, err); restored.Saved != 5*24 || restored.Expired != 4*24 || done != total {
		t.Errorf("got %+v, with %d of %d sources", restored, done, total)
	}
	vouch(t, fresh.Client)
	fresh.expect("", 2, "8..8 of 24")
	fresh.expect(`{machine="runs"}`, 4, "8..8 of 24")
	fresh.expect(`{machine="paused"}`, 4, "8..8 of 24")
}

func TestAnOutlierOfATermThatExpiresDuringARestoreDoesNotStopIt(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(hourly("n1", "ayr", new(day(0)), 64))
	old.relabel("n1", 2, 2)
	run := eights("n1", day(0), 4*24)
	run.Values[0] = 99
	write(t, old.Client, client.Write{Runs: []client.Run{run}})
	file := backUp(t, old.Client)

	cluster := nodetest.Start(t, 3)
	midnight := beforeWrites(sync.OnceFunc(func() { story{t, cluster.Client(0)}.expireBefore(2) }))
	c, err := client.New(client.Config{URLs: []string{cluster.URL(0)}, Transport: midnight})
	check(t, err)
	defer c.Close()
	if restored := restore(t, c, file); restored.Saved != 2*24 {
		t.Errorf("got %+v", restored)
	}
}
