package importer

import (
	"regexp"
	"slices"
	"strings"
)

var (
	totalLabel = regexp.MustCompile(`(?i)^_?(grand |sub)?(totals?|sum|average|mean):?$`)
	// totalWord says that a row is about several machines, and groupWord may stand beside it.
	totalWord = regexp.MustCompile(`(?i)^((sub|grand)?totals?|sum|average|avg|mean|overall|all|summe|gesamt|(gesamt)?ergebnis)$`)
	groupWord = regexp.MustCompile(`(?i)^(grand|sub|of|for|over|across|the|(cluster|site|farm|fleet|pool|host|machine|node|server|instance)s?)$`)
	// figureWord may be a name too.
	figureWord = regexp.MustCompile(`^(M(?i:ax(imum)?|in(imum)?|edian)|Count|Summary)$`)
)

func isTotal(field string) bool {
	return len(field) >= len("sum") && strings.IndexByte("_gstamGSTAM", field[0]) >= 0 && totalLabel.MatchString(field)
}

// nameKind is what the text in place of a row's machine says by itself.
type nameKind int

const (
	plainName nameKind = iota
	// likelyHost has a word for a total in it, but is spelt as hosts are.
	likelyHost
	// doubtfulName may as well be either.
	doubtfulName
	totalName
)

func wordsOfName(name string) []string {
	marks := " :()"
	if !strings.Contains(name, " ") {
		name, marks = camelCase.ReplaceAllString(name, "$1 $2"), marks+"_-"
	}
	return strings.FieldsFunc(name, func(c rune) bool { return strings.ContainsRune(marks, c) })
}

// kindOfName takes a name for a total's only if each of its words is understood, or is one of some machines.
func kindOfName(name string, machines map[string]bool) nameKind {
	isPhrase, words := strings.Contains(name, " "), wordsOfName(name)
	isOther := func(w string) bool {
		return !totalWord.MatchString(w) && !groupWord.MatchString(w) && (!isPhrase || !machines[w])
	}
	hasTotal := slices.ContainsFunc(words, totalWord.MatchString)
	isLikeHost := !isPhrase && name == strings.ToLower(name) && !strings.Contains(name, "total")
	isUnderstood, isJoined := hasTotal && !isLikeHost && !slices.ContainsFunc(words, isOther), !isPhrase && len(words) > 1
	switch {
	case isUnderstood && (!isJoined || strings.EqualFold(words[len(words)-1], "total")):
		return totalName
	case isUnderstood, !isJoined && (hasTotal || slices.ContainsFunc(words, figureWord.MatchString)):
		return doubtfulName
	case hasTotal || strings.Contains(strings.ToLower(name), "total"):
		return likelyHost
	}
	return plainName
}

// namesTotal tells whether the text in place of a row's machine certainly marks a total.
func (t *table) namesTotal(name string) bool {
	if t.named[name] {
		return false
	}
	if kindOfName(name, t.named) == totalName {
		return true
	}
	if len(t.named) < mostNamed {
		t.named[strings.Clone(name)] = true
	}
	return false
}

// mostNamed bounds the memory for the machines of one file.
const mostNamed = 1 << 18
