package importer

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// No list has all the places and words by which a line can name a zone. So a line may name one unless each of its words is known not to.

//go:embed plainwords.txt
var plainWordList string

var plainWords = sync.OnceValue(func() map[string]bool {
	all := map[string]bool{}
	for line := range strings.Lines(plainWordList) {
		words, _, _ := strings.Cut(line, "#")
		for w := range strings.FieldsSeq(words) {
			all[w] = true
		}
	}
	return all
})

var (
	// otherTime is a length of time, the name of a column, or another use of such a word that is about no clock.
	otherTime = regexp.MustCompile(`(?i)\btime[ _-]?(series|steps?|range|span|interval|resolution)|(\bwall[ _-]?(clock)? ?)?\btimes? (per|spent|used|in (\w*seconds|ms|minutes|percent))\b|` +
		`\b([cg]pu|run|response|idle|(io)?wait(ing)?|queue|elapsed|execution|processing|load|up|down|steal|trip|over|per|first|last|every|each|long|same|unix|real)[ _-]times?\b|` +
		`(^\W*|[,;:|]\s*)time(stamp)?(\s*[,;|]|\s+(and )?(value|host|machine))|\b(thermal|availability|dns)[ _-]zones?|` +
		`\b(local|central)[ _-]?(host|disk|file|user|queue|scratch|storage|job|batch|copy|manager|monitoring|service|database)`)
	// isoDate has letters that are no words.
	isoDate   = regexp.MustCompile(`\b\d{4}-\d\d-\d\d(T([\d:.]+Z\b)?)?`)
	halfOfDay = regexp.MustCompile(`(?i)(\d) ?[ap]\.?m\b\.?`)
	// signedHours may be an offset, and so may the difference in shifted.
	signedHours = regexp.MustCompile(`[+−±] ?\pN|(^|[^\pL\pN])\p{Pd} ?\pN|:\d\d([.,]\d+)?\p{Pd}\pN`)
	shifted     = regexp.MustCompile(`(?i)\b(add|move)\w*( by)? \w+ ?(h|hours?)\b|(\b|\d)(h|hours?) (added|off|back)\b`)
	// initials are single letters that may spell a zone or a place.
	initials = regexp.MustCompile(`(^|[^\pL'])\pL[. ]+\pL($|\PL)`)
	// plainUTC follows the time at which a file was made.
	plainUTC = regexp.MustCompile(`(:\d\d) ?(UTC|GMT|\+00:?00)($|[ ,;.)]+($|[\pL\d]))`)
)

// longestAbbreviation is the most letters in that of a zone.
const longestAbbreviation = 4

// endings has those of regular English forms, each with what it takes the place of.
var endings = [][2]string{{"s", ""}, {"es", ""}, {"ies", "y"}, {"ed", ""}, {"ed", "e"}, {"ing", ""}, {"ing", "e"}, {"ly", ""}}

func isPlainWord(w string) bool {
	if len(w) > 1 && len(w) <= longestAbbreviation && w == strings.ToUpper(w) {
		return plainWords()[w]
	}
	w = strings.ToLower(w)
	return plainWords()[w] || slices.ContainsFunc(endings, func(ending [2]string) bool {
		stem, has := strings.CutSuffix(w, ending[0])
		return has && len(stem+ending[1]) > 2 && plainWords()[stem+ending[1]]
	})
}

// mayNameZone tells whether a title, a comment or a remark may.
func mayNameZone(text string) bool {
	text = plainUTC.ReplaceAllString(halfOfDay.ReplaceAllString(text, "$1"), "$1$3")
	text = isoDate.ReplaceAllString(text, " ")
	if signedClock.MatchString(text) || signedHours.MatchString(text) || mentionOfUTC.MatchString(text) || shifted.MatchString(text) || initials.MatchString(text) {
		return true
	}
	return slices.ContainsFunc(strings.FieldsFunc(otherTime.ReplaceAllString(text, " "), isNoLetter), func(w string) bool {
		return !isPlainWord(w) && !consistsOf(camelCase.ReplaceAllString(w, "$1 $2"), isPlainWord)
	})
}
