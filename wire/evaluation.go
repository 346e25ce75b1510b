package wire

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// MaxSteps is the most steps that an expression's range may have. It is that of Prometheus.
const MaxSteps = 11_000

// Expression asks for the value of a PromQL expression, with bounds. With neither Time nor Step it asks
// about the present: the newest instant whose readings were all due.
type Expression struct {
	Expr string
	// Time is the one instant that is asked about.
	Time int64
	// With a Step, the instants are From, From+Step and so on, up to and including To.
	From, To int64
	Step     Duration
	// Bound, "lower" or "upper", has the outermost filters and top-k judge each series by that bound.
	Bound string
	// Certain leaves out the points that are only possibly in the result.
	Certain bool
	// Estimate adds to one instant's bounds an estimate from each silent source's last known value.
	Estimate bool
	// Tolerance and Wait are as in a [Query]. Without a tolerance, an expression that chooses series waits only until
	// that is decided.
	Tolerance string
	Wait      Duration
}

// Values of [EvaluatedSeries.Presence].
const (
	// PresenceCertain marks a point that is in the result, whatever the missing readings were.
	PresenceCertain = "certain"
	// PresencePossible marks one that may be in it. If it is, it lies within its bounds.
	PresencePossible = "possible"
	// PresenceAbsent marks one that is certainly not in it.
	PresenceAbsent = "absent"
)

// Evaluation is the reply to an [Expression].
type Evaluation struct {
	Expr string `json:"expr"`
	// Times are the instants that the answer is about. Each column of a series has a row for each.
	Times []int64 `json:"times"`
	// Age, in an answer about the present, is how long ago its instant was.
	Age Duration `json:"age,omitzero"`
	// Exact is true if no missing reading can change any point, or which points there are.
	Exact  bool              `json:"exact"`
	Series []EvaluatedSeries `json:"series"`
	// GoodEnough, if a tolerance was given, tells whether it is certain which points there are, and each is within it.
	GoodEnough *bool `json:"good_enough,omitzero"`
	// Waited is set if the expression could wait.
	Waited *Waited `json:"waited,omitzero"`
	// Sites are those that the asker's token is limited to, if it is. The answer is about no others.
	Sites []string `json:"sites,omitempty"`
	// Corrections are the voids and retractions that touch it: at most [MaxNamedCorrections], the voids first.
	Corrections []Correction `json:"corrections,omitempty"`
	// Warnings name what is amiss. Infos say what was answered.
	Warnings []string `json:"warnings,omitempty"`
	Infos    []string `json:"infos,omitempty"`
}

// EvaluatedSeries is one series of an [Evaluation].
type EvaluatedSeries struct {
	Labels map[string]string `json:"labels"`
	// Value is NaN unless the point is certainly in the result and has one known value.
	Value Floats `json:"value"`
	// Lower and Upper contain the true value, if that is a number. They are NaN where there is none.
	Lower    Floats   `json:"lower"`
	Upper    Floats   `json:"upper"`
	Presence []string `json:"presence"`
	// Missing is the most readings that a point can lack. It is 0 if the point is complete.
	Missing []int64 `json:"missing"`
	// GoodEnough, if a tolerance was given, marks the points that are absent, or certain and within it.
	GoodEnough []bool `json:"good_enough,omitzero"`
	// Estimate is a guess, and no bound. It is there only on request, and NaN where nothing is known.
	Estimate Floats `json:"estimate,omitzero"`
}

// Values returns x as the parameters of /v1/eval.
func (x Expression) Values() url.Values {
	v := url.Values{"expr": {x.Expr}}
	if x.Time != 0 {
		v.Set("time", strconv.FormatInt(x.Time, 10))
	}
	if x.Step != 0 || x.From != 0 || x.To != 0 {
		v.Set("from", strconv.FormatInt(x.From, 10))
		v.Set("to", strconv.FormatInt(x.To, 10))
		v.Set("step", x.Step.String())
	}
	setUnlessEmpty(v, "bound", x.Bound)
	if x.Certain {
		v.Set("certain", "true")
	}
	if x.Estimate {
		v.Set("estimate", "true")
	}
	setGoal(v, x.Tolerance, x.Wait)
	return v
}

// ParseExpression reads the parameters of /v1/eval. Its errors are of type *[Error].
func ParseExpression(v url.Values, now time.Time) (x Expression, err error) {
	err = CheckParameters(v, "expr", "time", "from", "to", "tz", "step", "bound", "certain", "estimate", "tolerance", "wait")
	if err != nil {
		return x, err
	}
	if x.Expr = v.Get("expr"); strings.TrimSpace(x.Expr) == "" {
		return x, Invalidf("parameter expr is required, as in expr=sum by (site) (load)")
	}
	var errs [5]error
	x.Certain, errs[0] = parseFlag(v, "certain")
	x.Estimate, errs[1] = parseFlag(v, "estimate")
	if v.Get("bound") != "" {
		x.Bound, errs[2] = oneOf(v, "bound", "lower", "upper")
	}
	errs[3] = x.parseInstants(v, now)
	x.Tolerance, x.Wait, errs[4] = parseGoal(v)
	return x, cmp.Or(errs[:]...)
}

func (x *Expression) parseInstants(v url.Values, now time.Time) error {
	zone, err := LoadZone(v.Get("tz"))
	if err != nil {
		return err
	}
	at, from, to, step := v.Get("time"), v.Get("from"), v.Get("to"), v.Get("step")
	switch {
	case from+to+step == "" && at == "":
		return nil
	case from+to+step == "":
		if x.Time, err = ParseTimeIn(at, now, zone); err != nil {
			return Invalidf("time: %v", err)
		}
		x.Time = max(x.Time, 1) // 0 stands for the present
		return nil
	case at != "":
		return Invalidf("time asks about one instant, and from, to and step about a range: give one or the other")
	case from == "" || step == "":
		return Invalidf("a range needs from and step, as in from=now-1d&step=1h")
	case x.Estimate:
		return Invalidf("an estimate is for one instant: leave out from, to and step")
	}
	if x.From, err = ParseTimeIn(from, now, zone); err != nil {
		return Invalidf("from: %v", err)
	}
	if x.To, err = ParseTimeIn(cmp.Or(to, "now"), now, zone); err != nil {
		return Invalidf("to: %v", err)
	}
	if x.Step, err = ParseDuration(step); err != nil {
		return Invalidf("step: %v", err)
	}
	switch {
	case x.Step == 0:
		return Invalidf("step must be at least 1ms")
	case x.To < x.From:
		return Invalidf("to is before from: swap them")
	case (x.To-x.From)/int64(x.Step) > MaxSteps:
		return Invalidf("the range has %d steps, limit %d: choose a longer step", (x.To-x.From)/int64(x.Step), MaxSteps)
	}
	return nil
}

// ParseNow reads the parameters of /v1/now, which ask for the present level of one metric. Its errors
// are of type *[Error].
func ParseNow(v url.Values) (Expression, error) {
	if err := CheckParameters(v, "metric", "match", "by", "across", "estimate", "tolerance", "wait"); err != nil {
		return Expression{}, err
	}
	if v.Get("metric") == "" {
		return Expression{}, Invalidf("parameter metric is required, as in metric=load&by=site")
	}
	by, errBy := parseBy(v.Get("by"))
	across, errAcross := oneOf(v, "across", "sum", "count", "min", "max", "avg")
	estimate, errEstimate := parseFlag(v, "estimate")
	tolerance, wait, errGoal := parseGoal(v)
	if len(by) > 0 {
		for i, name := range by {
			by[i] = strconv.Quote(name)
		}
		across += " by (" + strings.Join(by, ", ") + ")"
	}
	selector := strconv.Quote(v.Get("metric"))
	if match := strings.Trim(v.Get("match"), "{} \t\r\n"); match != "" {
		selector += ", " + match
	}
	x := Expression{Expr: across + " ({" + selector + "})", Estimate: estimate, Tolerance: tolerance, Wait: wait}
	return x, cmp.Or(errBy, errAcross, errEstimate, errGoal)
}

func parseFlag(v url.Values, name string) (bool, error) {
	value, err := oneOf(v, name, "false", "true")
	return value == "true", err
}
