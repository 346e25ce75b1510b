package importer

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/language/display"
	"golang.org/x/text/unicode/norm"
)

// A line names a zone by an offset, an abbreviation, a place, or by speaking of clocks. No list has all such words in all languages.
// So a word that is on no list passes only as a name among plain words, and not where a place would stand.

var (
	//go:embed plainwords.txt
	plainWordList string
	// zonePlaces has the last part of each name in the tz database.
	//
	//go:embed zoneplaces.txt
	zonePlaces string
	//go:embed otherplaces.txt
	otherPlaces string
)

func wordSet(list string) map[string]bool {
	all := map[string]bool{}
	for line := range strings.Lines(list) {
		words, _, _ := strings.Cut(line, "#")
		for w := range strings.FieldsSeq(words) {
			all[w] = true
		}
	}
	return all
}

var plainWords = sync.OnceValue(func() map[string]bool { return wordSet(plainWordList) })

// places has each folded, with its words joined by underscores.
var places = sync.OnceValue(func() map[string]bool {
	all := wordSet(zonePlaces + otherPlaces)
	for _, in := range []*display.Dictionary{display.English, display.German, display.French, display.Spanish} {
		for _, region := range display.Values.Regions() {
			if region.IsCountry() {
				all[strings.Join(strings.FieldsFunc(folded(in.Regions().Name(region)), isNoLetter), "_")] = true
			}
		}
	}
	return all
})

// folded returns a text in lower case, without accents.
func folded(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.Is(unicode.Mn, c) {
			return -1
		}
		return unicode.ToLower(c)
	}, norm.NFKD.String(text))
}

var (
	// clockWord speaks of clocks or zones, or is spelt like a zone's abbreviation. It is folded.
	clockWord = regexp.MustCompile(`time|stamp|clock|zon[ae]|zeit|tijd|tids|lo[ck]a+l|offset|shift|tz$|^tz|^(\pL{0,3}[tz]|` +
		`(north|south)?(east|west)(ern)?|midwest|central|mountain|coast|daylight|summer|winter|standard|solar|civil|zulu|ahead|behind|later|earlier|plus|minus|` +
		`(subtract|adjust|advanc)\pL*|forwards?|hrs?|stunden?|uhr|heures?|horaires?|fus(o|eau)|huso|hor[ae]s?|or[ae]|h?orari[oa]?s?|tiempo|` +
		`(somm[ae]r|vinter|normal)?tid(er)?|czas\pL*|cas(y|ove)?|pasmo|strefa|\pL*aika\pL*|saati?|ido|waktu|laik[as]+|aeg|gio|vrijeme|vreme|` +
		`selc|ms[kd]|wib|wita|h[na][aecprt]|tai|gps|us|eu)$`)
	// beforePlace and afterPlace stand beside the name of one.
	beforePlace = regexp.MustCompile(`(?i)^(in|at|near|site|location|city|town|country|region|standort|ort|à|en)$`)
	afterPlace  = regexp.MustCompile(`(?i)^(hours|dates)$`)
	// otherTime is a length of time, the name of a column, or another use of such a word that is about no clock.
	otherTime = regexp.MustCompile(`(?i)\btime[ _-]?(series|steps?|range|span|interval|resolution)|(\bwall[ _-]?(clock)? ?)?\btimes? (per|spent|used|in (\w*seconds|ms|minutes|percent))\b|` +
		`\b([cg]pu|run|response|idle|(io)?wait(ing)?|queue|elapsed|execution|processing|load|up|down|steal|trip|over|per|first|last|every|each|long|same|unix|real)[ _-]times?\b|` +
		`(^\W*|[,;:|]\s*)time(stamp)?(\s*[,;|]|\s+(and )?(value|host|machine))|\b(thermal|availability|dns)[ _-]zones?|` +
		`\b(local|central)[ _-]?(host|disk|file|user|queue|scratch|storage|job|batch|copy|manager|monitoring|service|database)`)
	// mailAddress and isoDate have letters that are no words.
	mailAddress = regexp.MustCompile(`\b\pL[\w.-]*@[\w-]+(\.[\w-]+)*\.\pL+`)
	isoDate     = regexp.MustCompile(`\b\d{4}-\d\d-\d\d(T([\d:.]+Z\b)?)?`)
	halfOfDay   = regexp.MustCompile(`(?i)(\d) ?[ap]\.?m\b\.?`)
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
	text = mailAddress.ReplaceAllString(isoDate.ReplaceAllString(text, " "), " ")
	if signedClock.MatchString(text) || signedHours.MatchString(text) || mentionOfUTC.MatchString(text) || shifted.MatchString(text) || initials.MatchString(text) {
		return true
	}
	var words []string
	for _, w := range strings.FieldsFunc(otherTime.ReplaceAllString(norm.NFC.String(text), " "), isNoLetter) {
		if !isPlainWord(w) {
			w = camelCase.ReplaceAllString(w, "$1 $2")
		}
		words = append(words, strings.Fields(w)...)
	}
	unknown := 0
	for i, w := range words {
		if isPlainWord(w) {
			continue
		}
		if unknown++; !isMereName(words, i) {
			return true
		}
	}
	return unknown > mostNames*(len(words)-unknown) // it is in another language, or a place by itself
}

const (
	// mostNames is how many a line may have for each of its plain words.
	mostNames = 2
	// longestPlace is the most words in the name of one.
	longestPlace = 4
)

// isMereName tells whether nothing speaks for a zone in one of a line's words, which is not plain.
func isMereName(words []string, i int) bool {
	w := words[i]
	isForeign := strings.ContainsFunc(w, func(c rune) bool { return !unicode.Is(unicode.Latin, c) })
	isAbbreviation := w == strings.ToUpper(w) && (utf8.RuneCountInString(w) < longestAbbreviation || likeZone.MatchString(w))
	if isForeign || isAbbreviation || clockWord.MatchString(folded(w)) ||
		beforePlace.MatchString(field(words, i-1)) || afterPlace.MatchString(field(words, i+1)) {
		return false
	}
	for from := max(i-longestPlace+1, 0); from <= i; from++ {
		for to := i + 1; to <= min(from+longestPlace, len(words)); to++ {
			if places()[folded(strings.Join(words[from:to], "_"))] {
				return false
			}
		}
	}
	return true
}
