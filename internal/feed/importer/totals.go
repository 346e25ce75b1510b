package importer

import (
	"fmt"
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

// namesTotal tells whether the text in place of a row's machine marks a total. Each of its words must then be understood,
// or be a machine of an earlier row.
func (t *table) namesTotal(name string) (bool, error) {
	if t.named[name] {
		return false, nil
	}
	isPhrase, marks := strings.Contains(name, " "), " :()"
	if !isPhrase {
		marks += "_-"
	}
	words := strings.FieldsFunc(name, func(c rune) bool { return strings.ContainsRune(marks, c) })
	isOther := func(w string) bool {
		return !totalWord.MatchString(w) && !groupWord.MatchString(w) && (!isPhrase || !t.named[w])
	}
	hasTotal := slices.ContainsFunc(words, totalWord.MatchString)
	isLikeHost := !isPhrase && name == strings.ToLower(name) && !strings.Contains(name, "total")
	isUnderstood, isJoined := hasTotal && !isLikeHost && !slices.ContainsFunc(words, isOther), !isPhrase && len(words) > 1
	switch {
	case isUnderstood && (!isJoined || strings.EqualFold(words[len(words)-1], "total")):
		return true, nil
	case isUnderstood, !isJoined && (hasTotal || slices.ContainsFunc(words, figureWord.MatchString)):
		return false, fmt.Errorf("%.60q may be a machine or a total: take such rows out, and if it is a machine import them with --where", name)
	}
	if len(t.named) < mostNamed {
		t.named[strings.Clone(name)] = true
	}
	return false, nil
}

// mostNamed bounds the memory for the machines of one file.
const mostNamed = 1 << 18
