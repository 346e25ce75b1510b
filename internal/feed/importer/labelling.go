package importer

import (
	"hash/maphash"
	"regexp"
	"slices"
	"strings"
)

var (
	// stateHeading heads a column that describes a row, and stateText is a field that does.
	stateHeading = regexp.MustCompile(`(?i)(state|status|severity|health|quality|flags?|remarks?|comments?|notes?|message|reason|version|` +
		`date|day|week|month|quarter|time|zone|tz)$|^_(start|stop)$`)
	stateText = regexp.MustCompile(`(?i)^(true|false|yes|no|y|n|on|off|up|down|ok|warn(ing)?|crit(ical)?|error|fail(ed)?|unknown|[ap]m|` +
		`(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|` +
		`(sept?|nov|dec)(ember)?|oct(ober)?)$`)
	// idHeading heads numbers that name something, and are no figures.
	idHeading = regexp.MustCompile(`(?i)^(core|port|.+[ _.]id)$`)

	labelSeed = maphash.MakeSeed()
)

// labelling follows the labels of one machine's rows, in the order of the files.
type labelling struct {
	// recent holds the hashes of the latest labels. The nth that came up is at n modulo its length, and has the tag n.
	recent [32]uint64
	count  int
	// stretches has an entry for each column that could name what a row is of.
	stretches []*stretch
}

// stretch follows the text of one column.
type stretch struct {
	called, text string
	// length is how many rows have had the text. There are changes of it in all the rows.
	length, changes, rows int
	// lasting are the first two names that stayed for a while.
	lasting []string
}

// tag notes a row's labels, and returns a number that it shares only with rows that have the same.
func (in *input) tag(machine string, l *layout, record []string) uint8 {
	if l.labels == nil {
		return 0
	}
	m := in.labelling[machine]
	if m == nil {
		if in.labelling == nil {
			in.labelling = map[string]*labelling{}
		}
		m = &labelling{}
		in.labelling[strings.Clone(machine)] = m
	}
	for k, i := range l.identities {
		m.stretchOf(l.identitiesCalled[k]).observe(field(record, i), field(l.header, i))
	}
	var hash uint64
	for _, i := range l.labels {
		hash = 31*hash + maphash.String(labelSeed, field(record, i))
	}
	for n := m.count; n > max(m.count-len(m.recent), 0); n-- {
		if m.recent[n%len(m.recent)] == hash {
			return uint8(n)
		}
	}
	m.count++
	m.recent[m.count%len(m.recent)] = hash
	return uint8(m.count)
}

func (m *labelling) stretchOf(called string) *stretch {
	i := slices.IndexFunc(m.stretches, func(s *stretch) bool { return s.called == called })
	if i < 0 {
		i, m.stretches = len(m.stretches), append(m.stretches, &stretch{called: called})
	}
	return m.stretches[i]
}

func (s *stretch) observe(text, heading string) {
	if text != s.text {
		s.text, s.length, s.changes = strings.Clone(text), 0, s.changes+1
	}
	s.rows++
	if s.length++; s.length != stepsNeeded/2 || len(s.lasting) == 2 || slices.Contains(s.lasting, text) {
		return
	}
	isFigure := quantity.MatchString(text) && !idHeading.MatchString(heading)
	if !isFigure && !noValue[strings.ToLower(text)] && !stateText.MatchString(text) {
		s.lasting = append(s.lasting, s.text)
	}
}

// successive returns a column whose names follow each other in long stretches, as those of several series would.
func (m *labelling) successive() *stretch {
	if m == nil {
		return nil
	}
	for _, s := range m.stretches {
		if len(s.lasting) == 2 && (s.changes == 2 || s.rows >= stepsNeeded*s.changes) {
			return s
		}
	}
	return nil
}
