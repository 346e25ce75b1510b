package relay

import (
	"fmt"
	"math"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// rulesByFlag returns what each --series and --metric can give of any machine, by a text that changes with the flag.
func (c *Config) rulesByFlag() map[string][]client.Rule {
	rules := map[string][]client.Rule{}
	for _, selector := range c.Series {
		set := selection.Set{selector}
		own := set.Profile(nil)
		for _, report := range set.Reports() {
			own = append(own, set.ReportProfile(report, nil)...)
		}
		limits, _ := json.Marshal(own) // they are finite, or absent
		rules[set.String()+string(limits)] = own
	}
	for i := range c.Rules {
		rule := &c.Rules[i]
		given := client.Rule{Metric: rule.As, Min: finite(rule.Limits.Min), Max: finite(rule.Limits.Max), MaxSeries: 1}
		rules[fmt.Sprint(rule.Sum, rule.flag())] = []client.Rule{given}
	}
	return rules
}

func finite(limit *client.Float) *float64 {
	if limit == nil || math.IsInf(float64(*limit), 0) {
		return nil
	}
	return new(float64(*limit))
}
