package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestABackdatedPeriodPassesTheFormerHoldOn(t *testing.T) {
	listed := client.Machine{Name: "m", Site: "ayr", Term: 2, Streams: map[string]client.Stream{
		"cut":    {Period: client.Minute, Hold: client.Minute, FormerHold: 6 * client.Minute},
		"kept":   {Period: client.Minute, Hold: client.Minute},
		"unheld": {Period: client.Minute},
	}}
	c := &machinesChangeCmd{}
	c.Backdate, c.Period = true, 30*client.Second
	entry, _ := c.nextTerm(&listed, client.Stream{Period: c.Period})
	for metric, s := range listed.Streams {
		if got := entry.Streams[metric].FormerHold; got != s.FormerHold {
			t.Errorf("%s: got %v", metric, got)
		}
	}
}

func TestATakeBackGoesByTheListingThatItWasMadeFrom(t *testing.T) {
	for _, c := range []struct {
		takeBack   []string
		seen, want uint64
	}{{[]string{"jobs"}, 0, 7}, {[]string{"jobs"}, 9, 9}, {nil, 0, 0}} {
		text, err := json.Marshal(map[string]any{"inventory": 7, "seen": c.seen, "machines": []client.Machine{{Name: "m", TakeBack: c.takeBack}}})
		if err != nil {
			t.Fatal(err)
		}
		if d, err := readDeclaration(strings.NewReader(string(text))); err != nil || d.Seen != c.want {
			t.Errorf("%s: got %d, %v", text, d.Seen, err)
		}
	}
}

func TestAChangeRequiresTheHoldOnlyOnRequest(t *testing.T) {
	listed := client.Machine{Name: "m", Site: "ayr", Term: 2, Streams: map[string]client.Stream{
		"doubting":  {Period: client.Minute, Hold: 2 * client.Minute, FormerHold: client.Hour},
		"requiring": {Period: client.Minute, Hold: 2 * client.Minute, FormerHold: client.Hour, RequireHold: new(true)},
		"plain":     {Period: client.Minute, Hold: 2 * client.Minute},
	}}
	for want, c := range map[string]machinesChangeCmd{
		"doubting:true": {RequireHold: true},
		"doubting:true plain:true requiring:true":    {RequireHold: true, Hold: client.Minute},
		"doubting:false plain:false requiring:false": {Hold: client.Minute, Since: "1h"},
		"doubting plain requiring":                   {Hold: client.Minute},
	} {
		entry, _ := c.nextTerm(&listed, client.Stream{Hold: c.Hold})
		var got []string
		for _, metric := range metricsOf(&entry) {
			if require := entry.Streams[metric].RequireHold; require != nil {
				metric = fmt.Sprint(metric, ":", *require)
			}
			got = append(got, metric)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("got %q, want %s", got, want)
		}
	}
}

func TestATermThatRequiresTheHoldCanBeToldToDoubt(t *testing.T) {
	t.Parallel()
	o := operator{t, nodetest.Start(t, 3)}
	o.run(0, `{"machines": [{"name": "m", "site": "ayr", "start": 1767225600000,
		"streams": {"jobs": {"period": "1m", "hold": "6m", "min": 0, "max": 8}}}]}`, "machines", "apply", "-", "--backdate")
	o.says(0, "machines change m --hold 1m --require-hold --since 2026-01-01T01:00:00Z --backdate --yes", "Began a term")
	const seam = newYear + 3_600_000
	result, err := o.cluster.Client().Write(t.Context(), &client.Write{Runs: []client.Run{{
		Machine: "m", Metric: "jobs", Epoch: seam, Seq: 1, Time: seam, Step: 4 * client.Minute, Values: []float64{8, 8},
		Belief: client.Belief{Hold: client.Minute},
	}}})
	if err := errors.Join(err, result.Err()); err != nil {
		t.Fatal(err)
	}
	const level = "query jobs --format csv --from 2026-01-01T01:00:00Z --to 2026-01-01T01:04:00Z"
	o.says(0, level, ",true,2,2,2,2,")
	o.says(exitUsage, "machines doubt-pauses m", "--yes")
	o.says(0, "machines doubt-pauses m --term 1 --yes", "Nothing to do")
	o.says(0, "machines doubt-pauses m --metric jobs --term 2 --yes", "Doubted the pauses of 1 source")
	o.says(0, level, ",false,,2,2,8,")
	o.says(0, "upgrade --trust-pauses", "No pauses wait")
}

func TestAFirstDeclarationCanRequireTheHold(t *testing.T) {
	t.Parallel()
	o := operator{t, nodetest.Start(t, 3)}
	for range 2 {
		o.run(0, `{"machines": [{"name": "m", "site": "ayr", "start": 1767225600000,
			"streams": {"jobs": {"period": "1m", "hold": "1m", "require_hold": true, "min": 0, "max": 8}}}]}`, "machines", "apply", "-", "--backdate")
	}
	write := func(hold, step client.Duration) error {
		result, err := o.cluster.Client().Write(t.Context(), &client.Write{Runs: []client.Run{{
			Machine: "m", Metric: "jobs", Seq: 1, Time: newYear, Step: step, Values: []float64{8, 8, 8}, Belief: client.Belief{Hold: hold},
		}}})
		if err != nil {
			return err
		}
		return result.Err()
	}
	if err := write(2*client.Minute, 2*client.Minute); !client.HasCode(err, client.CodeOutdated) {
		t.Errorf("a producer that states a longer hold gets %v", err)
	}
	reply, err := http.Post(o.cluster.URL(0)+"/v1/write", "application/json", strings.NewReader(
		`{"runs": [{"machine": "m", "metric": "jobs", "seq": 1, "time": 1767225600000, "step": "2m", "values": [8, 8]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), "hold") {
		t.Errorf("a producer that states no hold gets %d %s", reply.StatusCode, text)
	}
	if err := write(client.Minute, client.Minute); err != nil {
		t.Fatal(err)
	}
	o.says(0, "query jobs --format csv --from 2026-01-01T00:00:00Z --to 2026-01-01T00:02:00Z", ",true,8,8,8,")
}
