// Package selection says which series an agent or a relay takes, and what targets and profiles that makes.
package selection

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// NameLabel holds the name of a series' metric.
const NameLabel = "__name__"

// Selector is one --series.
type Selector struct {
	// Text is the selector as it was given, without its options.
	Text string
	// Rule has the metrics that it may select, and their limits.
	Rule scrape.Rule
	// EndsAfter, if set, says that a series which a sender has been silent on for so long has ended.
	EndsAfter wire.Duration

	// as is the name under which its series are stored, if that is not their own.
	as            string
	names, others []*labels.Matcher
	// prefix is how the names begin that its pattern matches.
	prefix string
	// checks read the health series that it names.
	checks health.Checks
}

// Split cuts a flag into its selector and its options, at the commas that are outside all brackets and quotes.
func Split(spec string) (selector string, options []string) {
	parts, depth := []string{""}, 0
	for _, token := range tokens.FindAllString(spec, -1) {
		switch token {
		case "{", "(":
			depth++
		case "}", ")":
			depth--
		}
		if token == "," && depth == 0 {
			parts = append(parts, "")
		} else {
			parts[len(parts)-1] += token
		}
	}
	return parts[0], parts[1:]
}

// tokens matches a quoted string of PromQL, or else one character.
var tokens = regexp.MustCompile(`(?s)"(\\.|[^"\\])*"|'(\\.|[^'\\])*'|\x60[^\x60]*\x60|.`)

// IsPlainName tells whether a selector is only a name. That may have dots and dashes, which PromQL would want quoted.
func IsPlainName(text string) bool { return !strings.ContainsAny(text, `{}()[]"'=~*+ `) }

// Parse reads a selector, followed by any of ,min=X ,max=X ,total_max=X ,max_series=N ,ends_after=DURATION
// ,health=SERIES and ,error=SERIES.
func Parse(spec string) (*Selector, error) {
	text, options := Split(spec)
	s := &Selector{Text: strings.TrimSpace(text)}
	if err := s.parseMatchers(); err != nil {
		return nil, err
	}
	if _, err := scrape.NewProfile([]scrape.Rule{s.Rule}); err != nil {
		return nil, err
	}
	for _, option := range options {
		key, value, _ := strings.Cut(strings.TrimSpace(option), "=")
		if kind, isHealth := map[string]health.Kind{"health": health.Success, "error": health.Error}[key]; isHealth {
			if err := s.parseHealth(value, kind); err != nil {
				return nil, fmt.Errorf("%s: %w", option, err)
			}
		} else if !s.parseOption(key, value) {
			return nil, fmt.Errorf("%q is none of min=NUMBER, max=NUMBER, total_max=NUMBER, max_series=COUNT, ends_after=DURATION, "+
				"health=SERIES and error=SERIES: give each selector its own --series", option)
		}
	}
	_, err := scrape.NewProfile([]scrape.Rule{s.Rule})
	return s, err
}

// Renaming returns a selector for one metric, whose series are stored under another name.
func Renaming(metric, as string, matchers []*labels.Matcher, endsAfter wire.Duration) *Selector {
	names := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, metric)}
	return &Selector{Text: metric, Rule: scrape.Rule{Metric: as}, EndsAfter: endsAfter, as: as, names: names, others: matchers}
}

func (s *Selector) parseOption(key, text string) (ok bool) {
	var err error
	switch key {
	case "max_series":
		s.Rule.MaxSeries, err = strconv.Atoi(text)
		return err == nil && s.Rule.MaxSeries > 0
	case "ends_after":
		s.EndsAfter, err = wire.ParseDuration(text)
		return err == nil && s.EndsAfter > 0
	}
	limit := map[string]**float64{"min": &s.Rule.Min, "max": &s.Rule.Max, "total_max": &s.Rule.TotalMax}[key]
	number, err := strconv.ParseFloat(text, 64)
	if limit == nil || err != nil {
		return false
	}
	*limit = &number
	return true
}

func (s *Selector) parseMatchers() (err error) {
	const remedy = `give NAME, NAME{label="value"} or {__name__=~"PATTERN"}`
	all := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, s.Text)}
	if !IsPlainName(s.Text) || s.Text == "" {
		all, err = parser.NewParser(parser.Options{}).ParseMetricSelector(s.Text)
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, remedy)
	}
	var patterns, excepted []string
	for _, m := range all {
		if m.Name != NameLabel {
			s.others = append(s.others, m)
			continue
		}
		s.names = append(s.names, m)
		switch m.Type {
		case labels.MatchEqual:
			s.Rule.Metric = m.Value
		case labels.MatchRegexp:
			patterns = append(patterns, m.Value)
		case labels.MatchNotEqual:
			excepted = append(excepted, regexp.QuoteMeta(m.Value))
		case labels.MatchNotRegexp:
			excepted = append(excepted, "(?:"+m.Value+")")
		}
	}
	switch {
	case len(all) == 0:
		return errors.New(remedy)
	case s.Rule.Metric != "" && !s.mayGive(s.Rule.Metric):
		return errors.New("no name passes all its matchers: " + remedy)
	case s.Rule.Metric != "":
	case len(patterns) > 1:
		return errors.New(`it has several patterns for the name: give one, and leave names out with __name__!~"PATTERN"`)
	default:
		s.Rule.Pattern, s.Rule.Except = append(patterns, ".+")[0], strings.Join(excepted, "|")
		s.prefix = scrape.Prefix(s.Rule.Pattern)
	}
	return nil
}

func (s *Selector) mayGive(metric string) bool {
	return !slices.ContainsFunc(s.names, func(m *labels.Matcher) bool { return !m.Matches(metric) })
}

// Selects tells whether a series of a target passes. Its own labels come before the target's.
func (s *Selector) Selects(series scrape.Series, target map[string]string) bool {
	return s.mayGive(series.Metric()) && !slices.ContainsFunc(s.others, func(m *labels.Matcher) bool {
		return !m.Matches(cmp.Or(series.Label(m.Name), target[m.Name]))
	})
}

// MayMatch tells whether some matchers could pass a series of a target, which has more labels than that.
func MayMatch(matchers []*labels.Matcher, target func(name string) string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		value := target(m.Name)
		return value != "" && m.Name != NameLabel && !m.Matches(value)
	})
}
