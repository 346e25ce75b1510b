package wire

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// Values of [Query.Detail].
const (
	// DetailSources reports on each incomplete source, and lists holes if there are at most 10,000.
	DetailSources = "sources"
	// DetailHoles always lists the holes.
	DetailHoles = "holes"
	// DetailSummary waives the reports.
	DetailSummary = "summary"
)

// Selection names the sources and the range [From, To) of a question.
type Selection struct {
	Metric   string
	From, To int64
	// Match holds Prometheus label matchers, such as {site="ayr",gpu=~"a.*"}.
	Match string
	// Scrapes asks for the samples of the target that Metric names.
	Scrapes bool
}

// Query asks for figures with bounds. Fields left empty take their defaults.
type Query struct {
	Metric   string
	From, To int64
	// Match holds Prometheus label matchers, such as {site="ayr",gpu=~"a.*"}.
	Match string
	// Step is the width of a bucket. Default: one bucket.
	Step Duration
	// Calendar, in place of Step, has buckets follow the calendar: day, week, month, year, or a number of
	// them such as 2w or 3mo.
	Calendar string
	// Zone is the IANA name of the calendar's time zone. Default: UTC.
	Zone string
	// By lists the labels to group by. Default: one group.
	By []string
	// Then reduces a group's level, which combines its sources at each instant, over the time in a
	// bucket: avg, integral, min, max, last, or p1 to p99. With neither Then nor Over, it is avg.
	Then string
	// Over asks instead to reduce each source's readings in a bucket first: avg, sum, count, min, max or last.
	Over string
	// Across reduces the sources of a group: sum (default), count, min, max or avg.
	Across string
	// Detail is DetailSources (default), DetailHoles or DetailSummary.
	Detail string
	// Partial leaves out groups that need an unreachable shard, instead of failing.
	Partial bool
	// Tolerance, such as 5 or 1%, has each cell marked whose bounds lie no further apart.
	Tolerance string
	// Wait is the longest that the answer is held back, until it is complete or good enough, or no more can come.
	Wait Duration
	// Paged lets a large answer be about only the first buckets. Its To then says where the next page begins.
	Paged bool
}

// Selection returns the sources and the range that q is about.
func (q Query) Selection() Selection {
	return Selection{Metric: q.Metric, From: q.From, To: q.To, Match: q.Match}
}

// Values returns s as the parameters of /v1/readings.
func (s Selection) Values() url.Values {
	v := url.Values{
		"metric": {s.Metric},
		"from":   {strconv.FormatInt(s.From, 10)},
		"to":     {strconv.FormatInt(s.To, 10)},
	}
	setUnlessEmpty(v, "match", s.Match)
	if s.Scrapes {
		v.Set("scrapes", "true")
	}
	return v
}

// Values returns q as the parameters of /v1/query.
func (q Query) Values() url.Values {
	v := q.Selection().Values()
	if q.Step != 0 {
		v.Set("step", q.Step.String())
	}
	if q.Calendar != "" {
		v.Add("step", q.Calendar) // beside a Step, that is refused
		q.Zone = cmp.Or(q.Zone, "UTC")
	}
	setUnlessEmpty(v, "tz", q.Zone)
	setUnlessEmpty(v, "by", strings.Join(q.By, ","))
	setUnlessEmpty(v, "then", q.Then)
	setUnlessEmpty(v, "over", q.Over)
	setUnlessEmpty(v, "across", q.Across)
	setUnlessEmpty(v, "detail", q.Detail)
	if q.Partial {
		v.Set("partial", "true")
	}
	if q.Paged {
		v.Set("paged", "true")
	}
	setGoal(v, q.Tolerance, q.Wait)
	return v
}

func setUnlessEmpty(v url.Values, name, value string) {
	if value != "" {
		v.Set(name, value)
	}
}

// CheckParameters refuses a parameter that is not among known, or is given twice.
func CheckParameters(v url.Values, known ...string) error {
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if !slices.Contains(known, name) {
			return Invalidf("unknown parameter %.60q: the parameters are %s", name, cmp.Or(strings.Join(known, ", "), "none"))
		}
		if len(v[name]) > 1 {
			return Invalidf("parameter %s is given %d times: give it once", name, len(v[name]))
		}
	}
	return nil
}

// ParseSelection reads the parameters of /v1/readings. Its errors are of type *[Error].
func ParseSelection(v url.Values, now time.Time) (Selection, error) {
	if err := CheckParameters(v, "metric", "from", "to", "tz", "match", "scrapes"); err != nil {
		return Selection{}, err
	}
	s, err := parseSelection(v, now)
	if err != nil {
		return s, err
	}
	s.Scrapes, err = strconv.ParseBool(cmp.Or(v.Get("scrapes"), "false"))
	if err != nil || s.Scrapes && !IsTarget(s.Metric) {
		return s, Invalidf("scrapes is true or false, and goes with the name of a target, as in metric=%snode", TargetPrefix)
	}
	return s, nil
}

func parseSelection(v url.Values, now time.Time) (s Selection, err error) {
	for _, name := range []string{"metric", "from", "to"} {
		if v.Get(name) == "" {
			return s, Invalidf("parameter %s is required, as in metric=load&from=now-1h&to=now", name)
		}
	}
	s.Metric, s.Match = v.Get("metric"), v.Get("match")
	zone, err := LoadZone(v.Get("tz"))
	if err != nil {
		return s, err
	}
	if s.From, err = ParseTimeIn(v.Get("from"), now, zone); err != nil {
		return s, Invalidf("from: %v", err)
	}
	if s.To, err = ParseTimeIn(v.Get("to"), now, zone); err != nil {
		return s, Invalidf("to: %v", err)
	}
	if s.From >= s.To {
		return s, Invalidf("the range from %d to %d is empty: from must be before to", s.From, s.To)
	}
	return s, nil
}

// ParseQuery reads the parameters of /v1/query, and fills in Across, Detail and, without Over,
// Then if they are absent. Its errors are of type *[Error].
func ParseQuery(v url.Values, now time.Time) (Query, error) {
	err := CheckParameters(v,
		"metric", "from", "to", "tz", "step", "match", "by", "then", "over", "across", "detail", "partial", "tolerance", "wait", "paged")
	if err != nil {
		return Query{}, err
	}
	s, err := parseSelection(v, now)
	if err != nil {
		return Query{}, err
	}
	q := Query{Metric: s.Metric, From: s.From, To: s.To, Match: s.Match}
	if step := v.Get("step"); isCalendar(step, v.Get("tz")) {
		q.Calendar, q.Zone = step, v.Get("tz")
	} else if step != "" {
		if q.Step, err = ParseDuration(step); err != nil {
			return Query{}, Invalidf("step: %v; or write day, week, month or year", err)
		}
		if q.Step == 0 {
			return Query{}, Invalidf("step must be at least 1ms: leave it out for one bucket")
		}
	}
	var partial, paged string
	var errs [7]error
	q.By, errs[0] = parseBy(v.Get("by"))
	q.Then, q.Over, errs[1] = parseReduction(v)
	q.Across, errs[2] = oneOf(v, "across", "sum", "count", "min", "max", "avg")
	q.Detail, errs[3] = oneOf(v, "detail", DetailSources, DetailHoles, DetailSummary)
	partial, errs[4] = oneOf(v, "partial", "false", "true")
	paged, errs[6] = oneOf(v, "paged", "false", "true")
	q.Partial, q.Paged = partial == "true", paged == "true"
	q.Tolerance, q.Wait, errs[5] = parseGoal(v)
	if q.Paged && q.Wait != 0 {
		return q, Invalidf("a paged answer cannot wait: wait for one with fewer groups, and then ask for the pages")
	}
	return q, cmp.Or(errs[:]...)
}

// parseReduction reads then or over, whichever the question has.
func parseReduction(v url.Values) (then, over string, err error) {
	switch {
	case v.Get("over") == "":
		t, err := model.ParseThen(v.Get("then"))
		if err != nil {
			return "", "", Invalidf("%v", err)
		}
		return t.String(), "", nil
	case v.Get("then") != "":
		return "", "", ErrOverAndThen()
	}
	over, err = oneOf(v, "over", "avg", "sum", "count", "min", "max", "last")
	return "", over, err
}

// ErrOverAndThen returns the error for a question that has both.
func ErrOverAndThen() *Error {
	return Invalidf("then and over are two different questions: give then to combine the sources at each instant first, " +
		"or over to reduce each source's readings first")
}

// maxBy is the most labels that a query may group by.
const maxBy = 32

func parseBy(list string) ([]string, error) {
	if list == "" {
		return nil, nil
	}
	if n := strings.Count(list, ",") + 1; n > maxBy {
		return nil, Invalidf("by names %d labels, limit %d: group by fewer", n, maxBy)
	}
	var by []string
	for name := range strings.SplitSeq(list, ",") {
		name = strings.TrimSpace(name)
		if name == "" || slices.Contains(by, name) {
			return nil, Invalidf("by=%.60q has an empty or repeated label: name each once, as in by=site,gpu", list)
		}
		by = append(by, name)
	}
	return by, nil
}

// oneOf reads a parameter that has a few possible values. The first is the default.
func oneOf(v url.Values, name string, choices ...string) (string, error) {
	value := cmp.Or(v.Get(name), choices[0])
	if !slices.Contains(choices, value) {
		return "", Invalidf("%s=%.60q is not known: choose from %s", name, value, strings.Join(choices, ", "))
	}
	return value, nil
}
