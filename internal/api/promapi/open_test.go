package promapi_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/wire"
)

// unless returns an error that tells what was got, unless that is right.
func unless(right bool, got any) error {
	if right {
		return nil
	}
	return fmt.Errorf("got %+v", got)
}

func TestOpenAVoidedReadingStillBreaksItsLimit(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(64))},
	}})
	a.send(t, "m", "jobs", 0, wire.Minute, 8, 9000, 8)
	_, voiding := a.native.Void(t.Context(), wire.Void{Match: `{machine="m"}`, From: *minuteAt(1), To: *minuteAt(2), Reason: "a slip"})
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(3), To: *minuteAt(4)})
	if err := cmp.Or(voiding, err); err != nil {
		t.Fatal(err)
	}
	knowntest.Open(t, `got \[\+Inf\]`, unless(answer.Series[0].Upper[0] == 64, answer.Series[0].Upper))
}
