package cli

import (
	"strings"
	"testing"
)

func TestEvaluatingExpressions(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	const total, at = "sum(jobs)by(site)", " --time 2026-01-01T00:30:00Z"
	o.run(0, "", strings.Fields(`machines hold --match {site="ayr"} --trust-pauses --yes`)...)
	o.expect(0, "eval sort_desc("+total+">=5)"+at, `
sort_desc(sum(jobs)by(site)>=5)
at 2026-01-01T00:30:00Z

SITE  TIME                  VALUE        STATE
ayr   2026-01-01T00:30:00Z  8            exact
bude  2026-01-01T00:30:00Z  [5 .. +inf]  POSSIBLY in the result; up to 1 missing

UNCERTAIN: 1 point certainly in the result, and 1 possibly.
WARNING: 1 of the sources of "jobs" declare no hold, so their level is unknown between readings; `+
		"an administrator can give them one with `lacuna machines hold`.\n")
	const csv = "\nsite,time,presence,exact,value,lower,upper,missing\n"
	const ayr = "ayr,1767227400000,certain,true,8,8,8,0\n"
	o.expect(exitIncomplete, "eval "+total+">=5 --certain --require-exact --format csv"+at, csv+ayr)
	o.expect(exitIncomplete, "eval topk(1,"+total+">=5) --bound lower --require-exact --format csv"+at, csv+ayr)
	o.expect(
		0,
		`eval sum(jobs{site="ayr"})by(site) --format csv `+
			`--from 2026-01-01T00:30:00Z --to 2026-01-01T02:30:00Z --step 1h`,
		csv+ayr+"ayr,1767231000000,possible,false,,0,64,1\n",
	)
	if out, _ := o.run(0, "", "now", "jobs", "--by", "site", "--estimate"); !strings.Contains(out, "[0 .. 64]") ||
		!strings.Contains(out, "2 left out for having no reading in 7d") {
		t.Errorf("now printed:\n%s", out)
	}
	for command, cause := range map[string]string{
		"eval sum(jobs": "not PromQL", "eval sum(jobs)by(sit)": `"sit"`, "eval jobs --step 1h": "needs from and step",
		"eval jobs --bound both": "lower, upper", "eval rate(jobs[1h]) --estimate": "estimates are for levels",
		`now jobs --match a="b"})+sum({"c"`: "label matchers",
	} {
		o.expectNote(exitUsage, command, cause)
	}
	o.expectNote(exitFailed, "eval sum(jobz)", "jobz")
}
