package ingest

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

const liveTime, oldTime = midnight, midnight - 3_600_000

func laneService(t *testing.T) *Service {
	t.Helper()
	s, _ := services(t, nil)
	snapshot := founded(t)
	s.SetInventory(&laggingInventory{old: snapshot, fresh: snapshot})
	s.now = func() time.Time { return time.UnixMilli(midnight + 30_000) }
	return s
}

func jsonList(item any, n int) string {
	return "[" + strings.Repeat(fmt.Sprint(item, ", "), n-1) + fmt.Sprint(item, "]")
}

func jsonRun(at int64, readings int) string {
	return fmt.Sprintf(`{"machine":"a","metric":"load","seq":1,"time":%d,"values":%s}`, at, jsonList(1.25, readings))
}

func valuesFirst(at int64, readings int) string {
	return fmt.Sprintf(`{"values": %s, "time": %d, "seq": 1, "metric": "load", "machine": "\u0061"}`, jsonList(1.25, readings), at)
}

func jsonWrite(runs ...string) []byte { return []byte(`{"runs":[` + strings.Join(runs, ",") + `]}`) }

func binaryWrite(t *testing.T, runs ...string) []byte {
	t.Helper()
	w, err := decodeJSON(jsonWrite(runs...))
	if err != nil {
		t.Fatal(err)
	}
	body, err := w.AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	return body
}

// admitted is what became of a request at the gates.
type admitted struct {
	lane, site string
	unread     int
	liveTurn   bool
	err        error
}

func admitBody(t *testing.T, s *Service, body []byte) (got admitted) {
	t.Helper()
	a, r, clock := admission{service: s}, bytes.NewReader(body), s.live.gate.clock
	defer a.finish()
	req := Request{Body: io.Reader(r), Size: r.Size(), Binary: body[0] != '{', MayWrite: func(string) bool { return true }}
	if _, got.err = a.admit(t.Context(), req); got.err == nil {
		got.site = a.permit.site
	}
	got.lane, got.unread, got.liveTurn = a.lane.name, r.Len(), s.live.gate.clock != clock
	return got
}

func TestTheLaneFollowsTheReadingsHoweverTheyAreSpelled(t *testing.T) {
	newest, manyNew := jsonRun(liveTime, 1), slices.Repeat([]string{jsonRun(liveTime, 1)}, 100)
	times := fmt.Sprintf(`{"machine":"a","metric":"load","seq":1,"times":%s,"values":%s}`, jsonList(liveTime, 300), jsonList(1, 300))
	for name, c := range map[string]struct {
		body []byte
		lane string
	}{
		"a live reading":                      {jsonWrite(newest), "live"},
		"an old reading":                      {jsonWrite(jsonRun(oldTime, 1)), "backlog"},
		"a few old ones behind a live one":    {jsonWrite(newest, jsonRun(oldTime, 20)), "live"},
		"two hours behind a live one":         {jsonWrite(newest, jsonRun(oldTime, 1200)), "backlog"},
		"the same in binary":                  {binaryWrite(t, newest, jsonRun(oldTime, 1200)), "backlog"},
		"two hours behind many live ones":     {jsonWrite(append(manyNew, jsonRun(oldTime, 1200))...), "backlog"},
		"many times":                          {jsonWrite(times), "live"},
		"many live values before the machine": {jsonWrite(valuesFirst(liveTime, 1000)), "live"},
		"many old values before the machine":  {jsonWrite(valuesFirst(oldTime, 1000)), "backlog"},
		"mostly live after an old head":       {jsonWrite(newest, jsonRun(oldTime, 1000), jsonRun(liveTime, 2000)), "live"},
	} {
		if got := admitBody(t, laneService(t), c.body); got.err != nil || got.lane != c.lane || got.site != "ayr" {
			t.Errorf("%s: %+v, want the %s lane", name, got, c.lane)
		}
	}
}

func TestRefusedBacklogTakesNoTurnsOfLiveWrites(t *testing.T) {
	newest, old := jsonRun(liveTime, 1), jsonRun(oldTime, 50_000)
	manyNew := slices.Repeat([]string{newest}, 100)
	for name, c := range map[string]struct {
		body  []byte
		plain int // the first try that can be told by its head
	}{
		"the newest in front": {jsonWrite(newest, old), 0},
		"many in front":       {jsonWrite(append(manyNew, old)...), 1},
		"values first":        {jsonWrite(valuesFirst(oldTime, 50_000)), 1},
		"binary":              {binaryWrite(t, newest, old), 1},
	} {
		s := laneService(t)
		full := s.backlog.gate.enter("another", s.backlog.gate.room)
		for try := range 3 {
			got := admitBody(t, s, c.body)
			if !wire.HasCode(got.err, wire.CodeOverloaded) || try >= c.plain && (got.liveTurn || got.unread < len(c.body)-headSize) {
				t.Errorf("%s, try %d: %+v", name, try, got)
			}
		}
		if got := admitBody(t, s, jsonWrite(manyNew...)); got.err != nil || got.lane != "live" {
			t.Errorf("%s, the site's live write: %+v", name, got)
		}
		full.leave()
		if got := admitBody(t, s, jsonWrite(jsonRun(liveTime, 50_000))); got.err != nil || got.lane != "live" {
			t.Errorf("%s, a live write of the same size: %+v", name, got)
		}
	}
}
