package catalog

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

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
	written := len(text) + classSteps*wideClasses(text)
	if written > stepsLeft {
		return nil, tooManySteps()
	}
	// The text is parsed by itself first, so that a stray bracket cannot pair with the anchors'.
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	steps := max(written, countSteps(parsed))
	steps += steps * parsed.MaxCap() / 32 // a running step has room for every group's position
	if steps > stepsLeft {
		return nil, tooManySteps()
	}
	anchored := "^(?s:" + text + ")$"
	if _, err := syntax.Parse(anchored, syntax.Perl); err != nil {
		anchored = "^(?s:" + text + `\E)$` // a quotation may run to the end of the text
		if _, again := syntax.Parse(anchored, syntax.Perl); again != nil {
			return nil, err
		}
	}
	compile := func() *regexp.Regexp { return regexp.MustCompile(anchored) }
	return &pattern{compiled: sync.OnceValue(compile), steps: steps}, nil
}

// wideClasses counts what may be a Unicode class, or a range that ends beyond ASCII.
func wideClasses(text string) int {
	n := strings.Count(text, `\p`) + strings.Count(text, `\P`) + strings.Count(text, `-\x{`)
	for i := 1; i < len(text); i++ {
		n += one(text[i-1] == '-' && text[i] >= utf8.RuneSelf)
	}
	return n
}

// countSteps cannot overflow, since the parser refuses repeats that nest to over 1,000.
func countSteps(re *syntax.Regexp) int {
	steps := 1 + len(re.Rune)
	if re.Op == syntax.OpCharClass {
		steps = 1 + len(re.Rune)/16
	}
	for _, sub := range re.Sub {
		steps += countSteps(sub)
	}
	if re.Op == syntax.OpRepeat {
		return max(re.Min, re.Max, 1) * (steps - one(re.Min == re.Max))
	}
	return steps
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
