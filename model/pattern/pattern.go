// Package pattern measures regular expressions before they are compiled, since a short one may take gigabytes.
package pattern

import (
	"math"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// WideClasses counts what may be a Unicode class, or a range that ends beyond ASCII. Those are short to write and dear to parse.
func WideClasses(text string) int {
	n := strings.Count(text, `\p`) + strings.Count(text, `\P`) + strings.Count(text, `-\x{`)
	for i := 1; i < len(text); i++ {
		if text[i-1] == '-' && text[i] >= utf8.RuneSelf {
			n++
		}
	}
	return n
}

// Steps counts about one for each character, once counted repeats are written out. It cannot overflow, since the parser
// refuses repeats that nest to over 1,000.
func Steps(re *syntax.Regexp) int { return countSteps(re, 16) }

// BareSteps is Steps, with one for a class however wide.
func BareSteps(re *syntax.Regexp) int { return countSteps(re, math.MaxInt) }

func countSteps(re *syntax.Regexp, runesInStep int) int {
	steps := 1 + len(re.Rune)
	if re.Op == syntax.OpCharClass {
		steps = 1 + len(re.Rune)/runesInStep
	}
	for _, sub := range re.Sub {
		steps += countSteps(sub, runesInStep)
	}
	if re.Op != syntax.OpRepeat {
		return steps
	}
	if re.Min == re.Max {
		steps--
	}
	return max(re.Min, re.Max, 1) * steps
}

// Anchored returns an expression that matches all of a text. The given one must parse by itself, so that no stray bracket
// can pair with the anchors'.
func Anchored(text string) (string, error) {
	anchored := "^(?s:" + text + ")$"
	if _, err := syntax.Parse(anchored, syntax.Perl); err != nil {
		anchored = "^(?s:" + text + `\E)$` // a quotation may run to the end of the text
		if _, again := syntax.Parse(anchored, syntax.Perl); again != nil {
			return "", err
		}
	}
	return anchored, nil
}
