package promapi_test

import (
	"cmp"
	"fmt"
	"strings"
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

func TestOpenAMisspeltLabelOfSeriesGetsNoWarningWithReadings(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=45", "cms=15"))
	_, body := a.post(t, "../../v1/readings", fmt.Sprintf(`metric=jobs&match={acount!="cms"}&from=%d&to=%d`, *minuteAt(0), *minuteAt(1)))
	knowntest.Open(t, `"account":"cms"`, unless(strings.Contains(body, "spelling"), body))
}
