package importer

import (
	"regexp"
	"strings"
)

var (
	// harmlessWord is about neither clocks nor places. In capitals, some could be a zone's abbreviation.
	harmlessWord = regexp.MustCompile(`^(a|an|and|by|per|with|this|is|[Rr]emarks?|[Cc]omments?|[Nn]otes?|[Ff]ile|[Ss]tep|sec|[Ss]amples?|[Vv]alues?|[Mm]etrics?|` +
		`[Ll]oad|[Uu]sage|[Mm]emory|[Dd]isk|[Nn]etwork|[Jj]obs?|[Qq]ueue|[Bb]atch|[Ff]arm|[Cc]luster|[Nn]odes?|[Hh]osts?|[Mm]achines?|[Ss]ervers?|` +
		`[CG]PUs?|[Dd]o|not|edit|DO|NOT|EDIT)$`)
	plainDate = regexp.MustCompile(`\b\d{4}-\d\d-\d\d\b`)
	negative  = regexp.MustCompile(`\p{Pd}\s*\pN`)
)

// namesNoZone tells whether a title, a comment or a remark surely does not. A zone can be named in any words, so each must be known.
func namesNoZone(text string, isKnown func(word string) bool) bool {
	if strings.Trim(text, "+-=| ") == "" { // a table's rule
		return true
	}
	return consistsOf(text, func(w string) bool { return isKnown(w) || harmlessWord.MatchString(w) }) &&
		!negative.MatchString(plainDate.ReplaceAllString(text, " "))
}
