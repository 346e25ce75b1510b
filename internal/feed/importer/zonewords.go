package importer

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"
	"golang.org/x/text/unicode/norm"
)

// A line names a zone by an offset, an abbreviation, a place, or by speaking of clocks. Words are compared in lower case and without accents.

// zonePlaces has the last part of each name in the tz database, less those that are common words too.
//
//go:embed zoneplaces.txt
var zonePlaces string

// otherPlaces are those that people name a zone after, and neither that database nor the list of countries spells so.
const otherPlaces = `beijing peking delhi mumbai bangalore brasilia rio_de_janeiro moskau moscou moskva москва мск киев київ wien praha prag warszawa roma lisboa
	bruxelles kobenhavn københavn munich munchen hamburg frankfurt geneva geneve genf bern milan milano barcelona edinburgh california texas washington boston
	seattle san_francisco nyc europe european asia america africa uk usa britain british england scotland irish chinese indian japanese korean german french
	italian spanish dutch swiss czech polish swedish finnish russian brazilian australian`

var (
	// clockWord speaks of clocks or zones.
	clockWord = regexp.MustCompile(`^((orts|uhr|lokal|sommer|winter|normal|server|system|standard)?zeit(en|angaben?|stempel|zone)?|(time|tijd|tids|ido)?[zs]on[ae]s?|tidszon|tz(id|name)?|` +
		`(local|date)?time(stamp)?s?|stamps|(wall)?clocks?|offset|lo[ck]a+l\pL{0,3}|uhr|heures?|horaires?|fus(o|eau)|huso|hor[ae]s?|ora|h?orari[oa]?s?|\pL*tijd(en)?|` +
		`(lokal|somm[ae]r|vinter|normal)?tid(er)?|czas\pL*|cas(y|ove)?|pasmo|strefa|\pL*aika+|aikavyohyke|saati?|ido|waktu|laik[as]+|aeg|gio|vrijeme|vreme|` +
		`врем(я|ени|е)|час(у|ов\pL+)?|пояс\pL*|ωρα|` +
		`eastern|central|mountain|pacific|atlantic|daylight|(summer|winter)time|dst|` +
		`[ecmp][sd]t|[cew]es?t|mes?z|selc|[bijkh]st|ms[kd]|a[ecw][sd]t|nz[sd]t|hkt|sgt|brt|sast|wib|wita|h[na][ecp])$`)
	// spaceless has such words and places in scripts that part no words.
	spaceless = regexp.MustCompile(`時間|时间|時刻|时刻|[時时][区區差]|標準時|ゾーン|現地|当地|本地|北京|上海|東京|日本|中国|台[北湾灣]|香港|시간|시각|표준시|한국|서울`)
	// otherTime is a length of time, the name of a column, or another use of such a word that is about no clock.
	otherTime = regexp.MustCompile(`\btime[ _-]?(series|steps?|range|span|interval|resolution)|(\bwall[ _-]?(clock)? ?)?\btimes? (per|spent|used|in (\w*seconds|ms|minutes|percent))\b|` +
		`\b([cg]pu|run|response|idle|(io)?wait(ing)?|queue|elapsed|execution|processing|load|up|down|steal|trip|over|per|first|last|every|each|long|same|unix|real)[ _-]times?\b|` +
		`(^\W*|[,;:|]\s*)time(stamp)?(\s*[,;|]|\s+(and )?(value|host|machine))|\b(thermal|availability|dns)[ _-]zones?|` +
		`\b(local|central)[ _-]?(host|disk|file|user|queue|scratch|storage|job|batch|cop[yi]|manager|monitoring|service|database)`)
	// abbreviation has the form of a zone's, unless it is a capitalWord.
	abbreviation = regexp.MustCompile(`^[A-Z]{1,4}T$`)
	capitalWord  = regexp.MustCompile(`^(TEST|HOST|NOT|EDIT|GET|PUT|POST|START|COUNT|LIST|UNIT|PORT|OUT|INPUT|NET|IT|AT|LAST|FIRST|TEXT|TXT|ROOT|BOOT|SLOT|LIMIT|` +
		`ALERT|DRAFT|EVENT|WAIT|WATT|PCT|SET|MIT|KIT|REST|RTT|IOT|AUDIT|SMART|PRINT|SHEET|CHART|ABOUT|MUST|THAT|NEXT|PART|COST|STAT|INT|FLOAT|MQTT|GIT)$`)
	dotted = regexp.MustCompile(`\b(\pL\.){2,}\pL\b`)
	// afterClock is a word in capitals where a zone would follow a time of day.
	afterClock = regexp.MustCompile(`\d:\d\d ?\(?\p{Lu}{2,5}($|\PL)`)
	halfOfDay  = regexp.MustCompile(`(?i)(\d) ?[ap]\.?m\b\.?`)
	// inPlace has a name where a place would stand, unless that is noPlace.
	inPlace = regexp.MustCompile(`\bin\W+\p{Lu}\p{Ll}{2}`)
	noPlace = regexp.MustCompile(`\bin\W+(Jan(uary)?|Feb(ruary)?|Mar(ch)?|Apr(il)?|May|June?|July?|Aug(ust)?|Sep(tember)?|Oct(ober)?|Nov(ember)?|Dec(ember)?|` +
		`Excel|Python|Grafana|Slurm|Linux|Celsius|Kelvin|Watts?|\pL*[Bb]ytes?|Percent|Prozent|Seconds|Sekunden)\b`)
	// signedHours may be an offset, and so may the difference in shifted.
	signedHours = regexp.MustCompile(`(^|[\s(\[=:,;]|:\d\d([.,]\d+)?|T\d{4,6})([+−±] ?|\p{Pd})\d\d?(:?[034][05]|[.,]5)? ?($|[^\d.%:/-]($|[^\d-]|\d{4}$))`)
	shifted     = regexp.MustCompile(`(\b|\d)(h|hrs?|hours?) (ahead|behind|later|earlier|east|west|fast|slow)|\b(shifted|plus|minus|add|subtract)( by)? \w+ ?(h|hrs?|hours?)\b`)
	// plainUTC follows the time at which a file was made.
	plainUTC = regexp.MustCompile(`(:\d\d) ?(UTC|GMT|\+00:?00)($|[ ,;.)]+($|[\pL\d]))`)
	// knownScripts are those of which these lists have words.
	knownScripts = []*unicode.RangeTable{unicode.Latin, unicode.Cyrillic, unicode.Greek, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Common}
)

func folded(text string) string {
	unaccented := func(c rune) rune {
		if unicode.Is(unicode.Mn, c) {
			return -1
		}
		return unicode.ToLower(c)
	}
	return strings.Map(unaccented, norm.NFD.String(text))
}

// places has each with its words joined by underscores.
var places = sync.OnceValue(func() map[string]bool {
	names := strings.Fields(zonePlaces + otherPlaces)
	for _, in := range []*display.Dictionary{
		display.English, display.German, display.French, display.Spanish, display.Portuguese, display.Italian, display.Dutch, display.Polish,
		display.Czech, display.Swedish, display.Russian, display.Greek,
	} {
		for _, region := range slices.DeleteFunc(display.Values.Regions(), func(r language.Region) bool { return !r.IsCountry() }) {
			names = append(names, in.Regions().Name(region))
		}
	}
	all := map[string]bool{}
	for _, name := range names {
		all[strings.Join(strings.FieldsFunc(folded(name), isNoLetter), "_")] = true
	}
	return all
})

// mayNameZone tells whether a title, a comment or a remark may. Some words name the file's values, and so are no zone's abbreviation.
func mayNameZone(text string, names []string) bool {
	text = plainUTC.ReplaceAllString(halfOfDay.ReplaceAllString(text, "$1"), "$1$3")
	text = dotted.ReplaceAllStringFunc(noPlace.ReplaceAllString(text, " "), func(letters string) string { return strings.ReplaceAll(letters, ".", "") })
	for _, form := range []*regexp.Regexp{signedClock, signedHours, afterClock, inPlace, mentionOfUTC, spaceless} {
		if form.MatchString(text) {
			return true
		}
	}
	isOwn := func(w string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, w) })
	}
	isSuspect := func(w string) bool {
		return abbreviation.MatchString(w) && !capitalWord.MatchString(w) && !isOwn(w) || strings.ContainsFunc(w, func(c rune) bool { return !unicode.In(c, knownScripts...) })
	}
	text = camelCase.ReplaceAllString(text, "$1 $2")
	if slices.ContainsFunc(strings.FieldsFunc(text, isNoLetter), isSuspect) {
		return true
	}
	text = otherTime.ReplaceAllString(folded(text), " ")
	words := strings.FieldsFunc(text, isNoLetter)
	for i, w := range words {
		for n := 1; n <= 4 && i+n <= len(words); n++ {
			if places()[strings.Join(words[i:i+n], "_")] {
				return true
			}
		}
		if clockWord.MatchString(w) && (!isOwn(w) || i == 0 || !isOwn(words[i-1])) {
			return true
		}
	}
	return shifted.MatchString(text)
}
