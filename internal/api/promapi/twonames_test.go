package promapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// In the minutes 10 to 19, the machine one has a stand-in for both its metrics, and the machine two has one for each.
func TestNoJoinPartsAMachineWithSeveralNames(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	machine := func(name string, metrics ...string) wire.Machine {
		m := wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{}}
		if owner, _, standsIn := strings.Cut(name, "@"); standsIn {
			m.Start, m.End, m.Labels = minuteAt(10), minuteAt(20), map[string]string{wire.StandsFor: owner, wire.LostTerm: "true", "rack": "r2"}
		}
		for _, metric := range metrics {
			m.Streams[metric] = wire.Stream{Period: wire.Minute, Hold: wire.Minute}
		}
		return m
	}
	a.declareAll(t, machine("one", "jobs", "queue"), machine("one@ayr-1", "jobs", "queue"),
		machine("two", "jobs"), machine("two@ayr-1", "jobs"), machine("two@ayr-2", "queue"))
	const one, named = `{machine!~"two(@.*)?"}`, `label_replace(%s, "%s", "$1", "%s", "(.+)")`
	renamed := func(to, from string) string {
		return fmt.Sprintf(named+" unless on (%s) "+named, "queue", to, from, to, "jobs", to, from)
	}
	for _, c := range []struct {
		expr    string
		minute  int
		refused string
	}{
		{`queue unless on (machine) jobs > 30`, 15, "two"},
		{`sum by (machine) (queue) or sum by (machine) (jobs)`, 15, "two"},
		{`queue / jobs`, 15, "two"},
		{`sum(queue * ignoring (rack) group_left jobs)`, 15, "two"},
		{`count(count by (machine) ({__name__=~"jobs|queue"}))`, 15, "two"},
		{`max_over_time((queue and jobs)[10m:1m])`, 25, "two"},
		{`queue offset 10m and jobs offset 10m`, 25, "two"},
		{renamed("host", "machine"), 15, "two"},
		{`jobs` + one + ` unless on (machine) jobs offset 10m`, 15, "one"},
		{`queue` + one + ` unless on (machine) max_over_time(jobs[10m]) > 30`, 15, "one"},

		{`queue unless on (machine) jobs > 30`, 9, ""},
		{`queue unless on (machine) jobs > 30`, 20, ""},
		{`queue` + one + ` unless on (machine) jobs > 30`, 15, ""},
		{`queue` + one + ` / jobs`, 15, ""},
		{renamed("machine", wire.StandsFor), 15, ""},
		{`sum by (site) (queue) / sum by (site) (jobs)`, 15, ""},
		{`queue and on (site) jobs`, 15, ""},
		{`queue > scalar(sum(jobs))`, 15, ""},
		{`count(count by (machine) (jobs))`, 15, ""},
		{`count by (machine) ({__name__=~"jobs|queue"})`, 15, ""},
	} {
		_, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: c.expr, From: *minuteAt(c.minute), To: *minuteAt(c.minute), Step: wire.Minute})
		if c.refused == "" && err != nil || c.refused != "" && !strings.Contains(fmt.Sprint(err), `machine!~"`+c.refused+`(@.*)?"`) {
			t.Errorf("%s in minute %d gives the error %v", c.expr, c.minute, err)
		}
	}
}
