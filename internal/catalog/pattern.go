package catalog

import (
	"regexp"
	"regexp/syntax"
	"sync"
	"time"

	sizing "github.com/lacuna-archive/lacuna/model/pattern"
	"github.com/lacuna-archive/lacuna/wire"
)

// The size of a regular expression is counted in steps: about one for each character, once counted
// repeats are written out. Lists of names take none.
const (
	maxSteps = 250_000
	// stepBytes is the memory for compiling and running a step.
	stepBytes = 600
	// classSteps is the price of a class such as \pL, which is short to write and slow to parse.
	classSteps = 1000
	// branchCost is the time for following one branch of a list.
	branchCost = 100 * time.Nanosecond
)

// pattern is a regular expression that must match all of a value.
type pattern struct {
	list *nameList // if it is one
	// Otherwise it is compiled at its first use, by when its memory has been reserved.
	compiled func() *regexp.Regexp
	steps    int
}

func tooManySteps() error {
	return wire.TooLargef("the regular expressions are over the limit of %d characters, with counted repeats "+
		"written out: shorten them, write many groups as (?:…), or give a plain list of names such as a|b|c, "+
		"which may be longer", maxSteps)
}

func newPattern(text string, stepsLeft int) (*pattern, error) {
	if list := parseList(text); list != nil {
		return &pattern{list: list}, nil
	}
	written := len(text) + classSteps*sizing.WideClasses(text)
	if written > stepsLeft {
		return nil, tooManySteps()
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	steps := max(written, sizing.Steps(parsed))
	steps += steps * parsed.MaxCap() / 32 // a running step has room for every group's position
	if steps > stepsLeft {
		return nil, tooManySteps()
	}
	anchored, err := sizing.Anchored(text)
	if err != nil {
		return nil, err
	}
	compile := func() *regexp.Regexp { return regexp.MustCompile(anchored) }
	return &pattern{compiled: sync.OnceValue(compile), steps: steps}, nil
}

func (p *pattern) matches(value string) bool {
	if p.list != nil {
		return p.list.matches(value)
	}
	return p.compiled().MatchString(value)
}

// cost estimates the processor time for one value.
func (p *pattern) cost() time.Duration {
	switch {
	case p.list == nil:
		return 100*time.Nanosecond + time.Duration(p.steps)*20*time.Nanosecond
	case len(p.list.items) == 1:
		return 40 * time.Nanosecond
	}
	return 400*time.Nanosecond + time.Duration(p.list.branches)*branchCost
}
