package listings

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

var profiles, _ = lru.New[string, *scrape.Profile](256) // it fails only for a size below one

// Allows returns the test of whether some valid rules allow a metric.
func Allows(rules ...wire.Rule) func(metric string) bool {
	var key []byte
	for _, rule := range rules {
		key = fmt.Appendf(key, "%s\xff%s\xff%s\xff", rule.Metric, rule.Pattern, rule.Except)
	}
	profile, known := profiles.Get(string(key))
	if !known {
		profile, _ = scrape.NewProfile(rules) // they are valid, or there are none
		profile = cmp.Or(profile, new(scrape.Profile))
		profiles.Add(string(key), profile)
	}
	return func(metric string) bool {
		_, allowed := profile.Limits(metric)
		return allowed
	}
}

// Answers tells whether a listed target, which may be nil, is what counts for a metric.
func Answers(t *wire.Target, metric string) bool {
	return t != nil && !t.Aside && !slices.Contains(t.LeftOut, metric) && Allows(t.Profile...)(metric)
}

// Beyond returns the rules for what a target's scrapes have, and a listed one does not stand for.
func Beyond(taken, listed *wire.Target) []wire.Rule {
	if !maps.Equal(taken.Labels, listed.Labels) {
		return taken.Profile
	}
	return RulesBeyond(taken.Profile, listed.Profile)
}

// Widened returns some rules, with any wider limits that others give to their metrics.
func Widened(rules, others []wire.Rule) []wire.Rule {
	rules = slices.Clone(rules)
	for i, rule := range rules {
		hasSame := slices.ContainsFunc(others, rule.AllowsAs)
		for _, other := range others {
			if rule.AllowsAs(other) || !hasSame && mayOverlap(rule, other) {
				other.Metric, other.Pattern, other.Except = rule.Metric, rule.Pattern, rule.Except
				rules[i] = scrape.Widest(rules[i:i+1], []wire.Rule{other})[0]
			}
		}
	}
	return rules
}

func mayOverlap(a, b wire.Rule) bool {
	if a.Metric != "" {
		return Allows(b)(a.Metric)
	}
	return b.Metric == "" || Allows(a)(b.Metric)
}

// RulesBeyond returns rules for what some allow and others do not. They still overlap a pattern with exceptions.
func RulesBeyond(rules, others []wire.Rule) (beyond []wire.Rule) {
	allowed := Allows(others...)
	for _, rule := range rules {
		if slices.ContainsFunc(others, rule.AllowsAs) || rule.Metric != "" && allowed(rule.Metric) {
			continue
		}
		if rule.Pattern != "" {
			allows, except := Allows(rule), []string{rule.Except}
			for _, other := range others {
				if other.Metric != "" && allows(other.Metric) {
					except = append(except, regexp.QuoteMeta(other.Metric))
				} else if other.Pattern != "" && (other.Except == "" || other.Except == rule.Except) {
					except = append(except, other.Pattern)
				}
			}
			if len(except) > 1 {
				rule.Except = "(?:" + strings.Join(except, ")|(?:") + ")"
			}
		}
		beyond = append(beyond, rule)
	}
	return beyond
}
