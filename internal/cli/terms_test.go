package cli

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestChangingMachines(t *testing.T) {
	t.Parallel()
	o := operator{t, nodetest.Start(t, 3)}
	run := func(status int, command string) { t.Helper(); o.run(status, "", strings.Fields(command)...) }
	o.run(0, `{"machines": [{"name": "n1", "site": "ayr", "labels": {"gpu": "l4"}, "start": 1767225600000,
		"streams": {"jobs": {"period": "1h", "max": 64}, "load": {"period": "1h"}}}]}`, "machines", "apply", "-", "--backdate")
	const move = "machines change n1 --site troon --label gpu= --label rack=7 --metric jobs --max 32 --since 2026-01-02 "
	run(exitUsage, move+"--backdate")
	run(exitFailed, move+"--yes")
	run(0, move+"--backdate --yes")
	run(0, move+"--backdate --yes") // which changes nothing
	run(0, "machines retire n1 --metric load --at 2026-01-03 --yes")
	run(0, "machines retire n1 --at 2026-01-04 --yes")
	run(0, `machines change --match {site="ayr"} --revive --yes`) // its latest term is not at that site
	run(0, "machines change n1 --revive --since 2026-01-06 --backdate --yes")
	o.run(
		0,
		`{"machines": [{"name": "n1", "streams": {"jobs": {"waiting": 1767571200000}}}]}`,
		"machines",
		"apply",
		"-",
	)
	run(0, "machines admit --yes")
	o.expect(0, "machines", `
MACHINE  TERM  SITE   START                 END                   LABELS    METRICS
n1       1     ayr    2026-01-01T00:00:00Z  2026-01-02T00:00:00Z  gpu="l4"  jobs load
n1       2     troon  2026-01-02T00:00:00Z  2026-01-04T00:00:00Z  rack="7"  jobs load
n1       3     troon  2026-01-05T00:00:00Z  -                     rack="7"  jobs

1 machine in version 7 of the inventory.
`)
	o.expect(0, "machines close n1 --from 2026-01-01 --through 2026-01-07 --yes", `
MACHINE  METRIC  FROM                  THROUGH
n1       jobs    2026-01-01T00:00:00Z  2026-01-02T00:00:00Z
n1       jobs    2026-01-02T00:00:00Z  2026-01-04T00:00:00Z
n1       jobs    2026-01-05T00:00:00Z  2026-01-07T00:00:00Z
n1       load    2026-01-01T00:00:00Z  2026-01-02T00:00:00Z
n1       load    2026-01-02T00:00:00Z  2026-01-03T00:00:00Z

Closed 5 tails.
`)
	run(0, "holes jobs --from 2026-01-01 --to 2026-01-07")
}
