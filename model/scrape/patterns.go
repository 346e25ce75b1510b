package scrape

import (
	"cmp"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/lacuna-archive/lacuna/model/pattern"
	"github.com/lacuna-archive/lacuna/model/sizedcache"
)

// Profiles hold only the texts of their patterns. The compiled ones are in one cache, which bounds their memory
// however many profiles there are.

const (
	// maxSteps is for all the patterns of a profile together: about one for each character, once counted repeats are written out.
	maxSteps = 16_000
	// KeptPatternBytes is the size of that cache.
	KeptPatternBytes = 64 << 20

	patternBytes, stepBytes, classBytes = 1 << 10, 64, 16 << 10
	// Without regard to case, a class takes so many times as long to parse.
	foldedClass = 16
)

var (
	compiledPatterns = sizedcache.New[string, compiledPattern](KeptPatternBytes)
	ignoresCase      = regexp.MustCompile(`\(\?[a-zA-Z]*i`)
	errLongPatterns  = fmt.Errorf("the patterns of a profile may have %d characters, with counted repeats written out", maxSteps)
)

type compiledPattern struct {
	*regexp.Regexp
	steps int
}

// ParseBytes returns what a pattern counts as by its text alone. That covers what it takes to find its [PatternBytes].
func ParseBytes(text string) int64 {
	if len(text) > maxSteps {
		return 0 // it is refused unread
	}
	classes := pattern.WideClasses(text)
	if classes > 0 && ignoresCase.MatchString(text) {
		classes *= foldedClass
	}
	return bytesOf(len(text), classes)
}

// PatternBytes returns what a pattern counts as: about the memory that it takes once it is compiled.
func PatternBytes(text string) int64 {
	if !strings.Contains(text, "{") {
		return ParseBytes(text)
	}
	p, _ := compile(text) // [NewProfile] says what is wrong with it
	return ParseBytes(text) + stepBytes*int64(max(p.steps-len(text), 0))
}

func bytesOf(steps, classes int) int64 {
	return patternBytes + stepBytes*int64(steps) + classBytes*int64(classes)
}

func compile(text string) (compiledPattern, error) {
	if known, found := compiledPatterns.Get(text); found {
		return known, nil
	}
	steps, err := countSteps(text)
	if err != nil {
		return compiledPattern{steps: maxSteps}, err
	}
	anchored, err := pattern.Anchored(text)
	if err != nil {
		return compiledPattern{}, err
	}
	// The empty group rules out the library's one-pass form, in which each step has a copy of its class.
	re, err := regexp.Compile("()" + anchored)
	if err != nil {
		return compiledPattern{}, err
	}
	return compiledPatterns.Add(strings.Clone(text), compiledPattern{re, steps}, bytesOf(steps, pattern.WideClasses(text))), nil
}

func countSteps(text string) (int, error) {
	if len(text) > maxSteps {
		return 0, errLongPatterns
	}
	parsed, err := syntax.Parse(text, syntax.Perl|syntax.DotNL)
	if err != nil {
		return 0, err
	}
	const overcount = 4 // of that estimate, at most
	if pattern.BareSteps(parsed) > overcount*maxSteps {
		return 0, errLongPatterns
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil || len(program.Inst) > maxSteps {
		return 0, cmp.Or(err, errLongPatterns)
	}
	return max(len(text), len(program.Inst)), nil
}

// matches is false for a pattern that is not valid.
func matches(text, metric string) bool {
	switch text {
	case "":
		return metric == ""
	case ".*":
		return true
	}
	p, _ := compile(text)
	return p.Regexp != nil && p.MatchString(metric)
}

// Prefix returns how all names begin that a pattern matches.
func Prefix(text string) string {
	compiled, err := regexp.Compile(text)
	if err != nil {
		return ""
	}
	prefix, _ := compiled.LiteralPrefix()
	return prefix
}
