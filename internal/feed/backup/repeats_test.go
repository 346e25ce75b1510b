package backup

import (
	"bytes"
	"io"
	"net/http"
	"reflect"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func (s story) expectMissing(metric string, n int, want int64) {
	s.Helper()
	a, err := s.Query(s.Context(), client.Query{Metric: metric, Over: "count", From: day(n), To: day(n + 1)})
	if check(s, err); a.Missing != want {
		s.Errorf("day %d of %s has %+v, want %d missing", n, metric, a.Counts, want)
	}
}

func TestAStepThatComesTwiceChangesNothingMore(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	fresh := story{t, cluster.Client()}
	file := fresh.outliveChanges()
	// A client sends a slow request again, so copies can overlap, and outlast the restore.
	var turn sync.Mutex
	steps, isOver := 0, false
	repeat := func(d client.Declaration) {
		turn.Lock()
		defer turn.Unlock()
		if isOver {
			return
		}
		if _, err := fresh.Declare(t.Context(), d); err != nil {
			return
		}
		first := fresh.machines()
		_, _ = fresh.Declare(t.Context(), d) // a second copy may be refused
		if second := fresh.machines(); !reflect.DeepEqual(second, first) {
			t.Errorf("a second copy gives\n%+v\nafter\n%+v", second, first)
		}
		steps++
	}
	twice := through(t, func(r *http.Request) string {
		if r.Method == http.MethodPost && r.URL.Path == "/v1/machines" {
			var d client.Declaration
			body, unsent := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if err := json.Unmarshal(body, &d); err == nil {
				repeat(d)
			} else if unsent == nil {
				t.Error(err)
			}
		}
		return cluster.URL(0)
	}, func(reply []byte) []byte { return reply })
	story{t, twice}.told(asOne, file)
	turn.Lock()
	isOver = true
	turn.Unlock()
	if steps == 0 {
		t.Error("no step was repeated")
	}
	fresh.expectMissing("new", 2, 5*24)
}

func TestOneMachineKeepsTheStreamsOfTermsWithoutReadings(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 1)
	m := hourly("n1", "troon", new(day(0)), 64)
	m.Streams["new"], m.Streams["brief"] = m.Streams["jobs"], m.Streams["jobs"]
	fresh.declare(m)
	fresh.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"brief": {End: new(day(2))}}})
	fresh.relabel("n1", 2, 4)
	fresh.write("n1", 0, 4, 5)
	fresh.told(asOne, old.backUpOn(1))
	fresh.expectMissing("new", 2, 24)
	fresh.expectMissing("brief", 1, 24)
	fresh.expectMissing("brief", 2, 0)
}

func TestAReversedReplacementThatOutlastsItsTermIsRestored(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	old.replace("n1", 2)
	before := backUp(t, old.Client)
	_, err := old.Reverse(t.Context(), client.Reversal{ID: "0123456789abcdef"})
	check(t, err)
	old.relabel("n1", 2, 1)
	after := backUp(t, old.Client)
	newStory(t).restore(after).expect("", 0, once)
	newStory(t).restore(before, after).expect("", 0, once)
}
