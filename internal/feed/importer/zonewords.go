package importer

import (
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

var (
	// clockWord speaks of clocks or zones, in some language with Latin letters.
	clockWord = regexp.MustCompile(`(?i)^(\pL*zeit(en|angaben?|stempel)?|\pL*zon[ae]s?|tz\pL*|(local|date)?time(stamp)?s?|clocks?|offset|lo[ck]a+l\pL{0,3}|uhr|` +
		`heures?|horaires?|fus(o|eau)|h?or[ae]s?|h?or[aá]ri[oa]s?|\pL*tijd(en)?|\pL*tid(er)?|czas\pL*|[cč]as|\pL*aika+|saati?|id[oő]|waktu|laik[as]+|aeg|giờ|` +
		`eastern|central|mountain|pacific|atlantic|daylight|summer(time)?|winter(time)?|greenwich|dst|` +
		`[ecmp][sd]t|[cew]es?t|mes?z|[bijkh]st|ms[kd]|a[ecw][sd]t|nz[sd]t|hkt|sgt|brt|wib|wita|h[na][ecp])$`)
	// otherTime is a length of time, or another use of such a word that is about no clock.
	otherTime = regexp.MustCompile(`(?i)\btime[ -]?series|\b([cg]pu|wall|run|response|idle|wait|queue|user|over|per|first|last|every|each|long|same)[ _-]times?\b|` +
		`\b(thermal|availability|dns)[ _-]zones?|\blocal(host|[ _-](disk|file|user|queue|scratch|storage))`)
	// abbreviation has the form of a zone's, unless it is a capitalWord.
	abbreviation = regexp.MustCompile(`^[A-Z]{1,4}T$`)
	capitalWord  = regexp.MustCompile(`^(TEST|HOST|NOT|EDIT|GET|PUT|POST|START|COUNT|LIST|UNIT|PORT|OUT|INPUT|NET|IT|AT|LAST|FIRST|TEXT|ROOT|BOOT|SLOT|LIMIT|ALERT|DRAFT|EVENT|WAIT|WATT|PCT|SET)$`)
	// placeWord is a place that people name a zone after, and the database of zones does not.
	placeWord = regexp.MustCompile(`(?i)^(beijing|peking|delhi|mumbai|bras[ií]lia|moskau|moscou|wien|geneva|california|alaska|hawaii|europe(an)?|asia|america|africa|` +
		`chin(a|ese)|indian?|japan(ese)?|korean?|germany?|deutschland|france|french|ital(y|ian)|spain|spanish|uk|brit(ain|ish)|england|ireland|irish|` +
		`netherlands|dutch|swiss|switzerland|austria|poland|sweden|norway|finland|russian?|turkey|brazil|mexico|canada|australian?|zealand|thailand|vietnam|taiwan)$`)
	// asInPlace has a name where a place would stand.
	asInPlace = regexp.MustCompile(`\bin\W+\p{Lu}\p{Ll}{2}`)
	// plusHours may be an offset, and so may the difference in shifted.
	plusHours = regexp.MustCompile(`(^|[\s(\[=:]|:\d\d(\.\d+)?)[+−±] ?\d|(^|[\s(\[=])-\d\d? ?(h|$|[)\]])`)
	shifted   = regexp.MustCompile(`(?i)\b(h|hours?) (ahead|behind|later|earlier|east|west)`)
	// plainUTC follows the time at which a file was made.
	plainUTC = regexp.MustCompile(`(:\d\d) ?(UTC|GMT)($|[ ,;.)]+($|[\pL\d]))`)
)

// mayNameZone tells whether a title, a comment or a remark may: by a word for clocks, an abbreviation, an offset, a place, or in a script
// of which these lists know nothing.
func mayNameZone(text string) bool {
	text = otherTime.ReplaceAllString(plainUTC.ReplaceAllString(text, "$1$3"), " ")
	for _, form := range []*regexp.Regexp{signedClock, plusHours, shifted, asInPlace, mentionOfUTC} {
		if form.MatchString(text) {
			return true
		}
	}
	if isUnit(text) {
		return false
	}
	words := strings.FieldsFunc(camelCase.ReplaceAllString(text, "$1 $2"), isNoLetter)
	for i, w := range words {
		isForeign := strings.ContainsFunc(w, func(c rune) bool { return !unicode.Is(unicode.Latin, c) }) && !unitWord.MatchString(w)
		if isForeign || clockWord.MatchString(w) || placeWord.MatchString(w) || abbreviation.MatchString(w) && !capitalWord.MatchString(w) ||
			isCity(w) || i > 0 && isCity(words[i-1]+"_"+w) {
			return true
		}
	}
	return false
}

// isCity tells whether a zone is named so.
func isCity(name string) bool {
	return unicode.IsUpper(rune(name[0])) && slices.ContainsFunc([]string{"Europe/", "America/", "Asia/", "Africa/", "Australia/", "Pacific/", "Atlantic/"},
		func(area string) bool {
			_, err := time.LoadLocation(area + name)
			return err == nil
		})
}
