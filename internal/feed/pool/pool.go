// Package pool keeps answers complete at a site whose machines come and go.
//
// A roster says which members a pool has. The archive knows the pool as a target that never has a scrape, and whose tails
// hide as many machines as the pool can have. A [Keeper] turns consecutive rosters into pauses of that target, but only
// once the archive lists all their members (arrivals.go). It ends the members that rosters lack (departures.go).
// See journal/pools.md.
//
// Times are in Unix milliseconds.
package pool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/wire"
)

// Pool is the machines of a site that have some labels.
type Pool struct {
	Name   string
	Labels map[string]string
	// Size is the most members that it can have at a time.
	Size int
	// Command prints its roster. Without one, the senders' lists of targets do.
	Command string
}

// maxSize is far beyond what a spool can number.
const maxSize = 10_000_000

// Parse reads NAME{LABELS},size=N, which ,command=COMMAND may follow.
func Parse(spec string) (p Pool, err error) {
	const remedy = `give the pool's name, its labels and its size, such as cloud{pool="cloud"},size=2000`
	spec, command, hasCommand := strings.Cut(spec, ",command=")
	if hasCommand && strings.TrimSpace(command) == "" {
		return p, errors.New("the command is empty: give one that prints the members' names")
	}
	selector, options := selection.Split(spec)
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	if err != nil {
		return p, fmt.Errorf("%w: %s", err, remedy)
	}
	p = Pool{Labels: map[string]string{}, Command: command}
	for _, m := range matchers {
		switch {
		case m.Type != labels.MatchEqual || m.Value == "" || p.Labels[m.Name] != "":
			return p, fmt.Errorf("%s: give each label one value, with =", m)
		case m.Name == selection.NameLabel:
			p.Name = m.Value
		case slices.Contains([]string{"site", "machine", "instance"}, m.Name):
			return p, fmt.Errorf("%s: give a label that the members share, and other machines lack", m)
		default:
			p.Labels[m.Name] = m.Value
		}
	}
	for _, option := range options {
		text, isSize := strings.CutPrefix(strings.TrimSpace(option), "size=")
		p.Size, err = strconv.Atoi(text)
		if !isSize || err != nil || p.Size < 1 || p.Size > maxSize {
			return p, fmt.Errorf("%q is neither size=N, from 1 to %d, nor a last option command=COMMAND", option, maxSize)
		}
	}
	if p.Name == "" || len(p.Labels) == 0 || p.Size == 0 {
		return p, errors.New(remedy)
	}
	return p, wire.CheckName("the pool's name", p.Name)
}

// Has tells whether something is of the pool, given its labels' values.
func (p *Pool) Has(valueOf func(name string) string) bool {
	for name, value := range p.Labels {
		if valueOf(name) != value {
			return false
		}
	}
	return true
}

// Overlaps tells whether one machine could be in both pools.
func (p *Pool) Overlaps(other *Pool) bool {
	for name, value := range p.Labels {
		if other.Labels[name] != "" && other.Labels[name] != value {
			return false
		}
	}
	return true
}

// timesMembers returns the limits of some number of members, given those of one. Zero stands for any number.
func timesMembers(rules []client.Rule, members int) []client.Rule {
	rules = slices.Clone(rules)
	for i := range rules {
		r := &rules[i]
		r.MaxSeries = int(min(float64(r.MaxSeries)*float64(members), 1<<53))
		if r.TotalMax == nil {
			continue
		}
		total := *r.TotalMax * float64(members)
		if total != math.Trunc(total) || *r.TotalMax != math.Trunc(*r.TotalMax) || total > 1<<53 { // it may have been rounded down
			total = math.Nextafter(math.Nextafter(total, math.Inf(1)), math.Inf(1))
		}
		r.TotalMax = &total
		if members == 0 || math.IsInf(total, 0) {
			r.TotalMax = nil
		}
	}
	return rules
}
