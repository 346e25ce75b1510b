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

// A line names a zone by an offset, an abbreviation, a place, or by speaking of clocks. No list has all places, so any word with a capital
// may be one, unless it is known not to be. Other words are compared without their accents.

// zonePlaces has the last part of each name in the tz database, less those that are common words too.
//
//go:embed zoneplaces.txt
var zonePlaces string

// otherPlaces are those that people name a zone after, and neither that database nor the list of countries spells so.
const otherPlaces = `beijing peking delhi mumbai bangalore brasilia rio_de_janeiro moskau moscou moskva wien praha prag warszawa roma lisboa
	bruxelles kobenhavn københavn munich munchen hamburg frankfurt geneva geneve genf bern milan milano barcelona edinburgh california texas washington boston
	seattle san_francisco nyc europe european asia america africa uk usa britain british england scotland irish chinese indian japanese korean german french
	italian spanish dutch swiss czech polish swedish finnish russian brazilian australian`

var (
	// clockWord speaks of clocks or zones.
	clockWord = regexp.MustCompile(`^(\pL*zeit\pL*|(time|tijd|tids|ido)?[zs]on[ae]s?|tidszon|\pL*tz|tz\pL*|\pL*offset|gmt\pL*|` +
		`(local|date)?time(stamp)?s?|stamps|(wall)?clocks?|lo[ck]a+l\pL*|uhr|heures?|horaires?|fus(o|eau)|huso|hor[ae]s?|ora|h?orari[oa]?s?|\pL*tijd(en)?|` +
		`(lokal|somm[ae]r|vinter|normal)?tid(er)?|czas\pL*|cas(y|ove)?|pasmo|strefa|\pL*aika+|aikavyohyke|saati?|ido|waktu|laik[as]+|aeg|gio|vrijeme|vreme|` +
		`eastern|central|mountain|pacific|atlantic|daylight|(summer|winter)time|dst|` +
		`[ecmp][sd]t|[cew]es?t|mes?z|selc|[bijkh]st|ms[kd]|a[ecw][sd]t|nz[sd]t|hkt|sgt|brt|sast|wib|wita|h[na][ecp])$`)
	// otherTime is a length of time, the name of a column, or another use of such a word that is about no clock.
	otherTime = regexp.MustCompile(`\btime[ _-]?(series|steps?|range|span|interval|resolution)|(\bwall[ _-]?(clock)? ?)?\btimes? (per|spent|used|in (\w*seconds|ms|minutes|percent))\b|` +
		`\b([cg]pu|run|response|idle|(io)?wait(ing)?|queue|elapsed|execution|processing|load|up|down|steal|trip|over|per|first|last|every|each|long|same|unix|real)[ _-]times?\b|` +
		`(^\W*|[,;:|]\s*)time(stamp)?(\s*[,;|]|\s+(and )?(value|host|machine))|\b(thermal|availability|dns)[ _-]zones?|` +
		`\b(local|central)[ _-]?(host|disk|file|user|queue|scratch|storage|job|batch|cop[yi]|manager|monitoring|service|database)`)
	// harmlessWord is no place and no zone, even with capitals. It is in lower case.
	harmlessWord = regexp.MustCompile(`^(\pL{3,}(ed|iert|ly|tions?|ments?|ics)|[cg]pus?|[kmgt]i?b(ytes?|ps)?|[kmg]hz|` +
		`an?|the|this|these|it|is|do|not|no|all|and|by|for|from|to|of|on|in|with|per|see|use|please|edit|todo|fixme|warning|copyright|licen[sc]e|author|contact|version|` +
		`(remark|note|file|step|sample|value|reading|load|disk|job|queue|farm|cluster|node|host|hostname|machine|server|report|export|table|sheet|page|row|column|field|` +
		`record|total|count|unit|source|title|name|date|test|user|rack|core|byte|watt|second|minute|hour|day|week|month|year|log|result|sensor|task|slot)s?|` +
		`usage|memory|network|batch|data|set|sep|grand|subtotal|sum|summary|average|mean|max|min|end|start|format|interval|period|system|storage|power|temperature|` +
		`free|idle|running|waiting|monitoring|accounting|performance|history|overview|output|input|raw|auto|example|query|status|traffic|percent|number|` +
		`csv|tsv|json|sql|ram|io|id|os|vm|hpc|ssd|nan|null|ok|utf|linux|slurm|grafana|prometheus|zabbix|nagios|ganglia|munin|telegraf|influx|db|excel|python|` +
		`jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|september|oct(ober)?|nov(ember)?|dec(ember)?|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?)$`)
	// maker is a person or a program, and isoDate has letters that are no words.
	maker     = regexp.MustCompile(`\b([Bb]y|[Ww]ith|[Uu]sing|Author:|Contact:)( \p{Lu}\p{Ll}\pL*){1,2}`)
	isoDate   = regexp.MustCompile(`\b\d{4}-\d\d-\d\d(T([\d:.]+Z\b)?)?`)
	halfOfDay = regexp.MustCompile(`(?i)(\d) ?[ap]\.?m\b\.?`)
	// signedHours may be an offset, and so may the difference in shifted.
	signedHours = regexp.MustCompile(`[+−±] ?\pN|(^|[^\pL\pN])\p{Pd} ?\pN|:\d\d([.,]\d+)?\p{Pd}\pN`)
	shifted     = regexp.MustCompile(`(\b|\d)(h|hrs?|hours?) (ahead|behind|later|earlier|east|west|fast|slow)|\b(shifted|plus|minus|add|subtract)( by)? \w+ ?(h|hrs?|hours?)\b`)
	// plainUTC follows the time at which a file was made.
	plainUTC = regexp.MustCompile(`(:\d\d) ?(UTC|GMT|\+00:?00)($|[ ,;.)]+($|[\pL\d]))`)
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
		display.Czech, display.Swedish,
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

// mayNameZone tells whether a title, a comment or a remark may. Some words name the file's values.
func mayNameZone(text string, names []string) bool {
	text = plainUTC.ReplaceAllString(halfOfDay.ReplaceAllString(text, "$1"), "$1$3")
	text = isoDate.ReplaceAllString(text, " ")
	if signedClock.MatchString(text) || signedHours.MatchString(text) || mentionOfUTC.MatchString(text) {
		return true
	}
	isOwn := func(w string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, w) })
	}
	mayBeName := func(w string) bool {
		isForeign := strings.ContainsFunc(w, func(c rune) bool { return !unicode.Is(unicode.Latin, c) })
		return !isOwn(w) && (isForeign || strings.ContainsFunc(w, unicode.IsUpper) && !harmlessWord.MatchString(folded(w)))
	}
	if slices.ContainsFunc(strings.FieldsFunc(camelCase.ReplaceAllString(maker.ReplaceAllString(text, " "), "$1 $2"), isNoLetter), mayBeName) {
		return true
	}
	text = camelCase.ReplaceAllString(text, "$1 $2")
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
