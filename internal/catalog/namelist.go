package catalog

import (
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"
)

// nameList is a regular expression of the kind that scripts and Grafana write: a|b|c, perhaps in
// brackets, anchored or without regard to case, with dots that nobody escaped, and .* at the end of a
// name. The regexp package tries every name on every value; this searches them in order.
type nameList struct {
	// items are sorted. The wildcards in them are bytes that UTF-8 never uses.
	items    []string
	caseless bool
	// exact tells that the items are all the values that match.
	exact bool
	// branches is the most that matching one value may follow besides the first.
	branches int
}

const (
	anyCharacter = 0xfe // .
	anyRest      = 0xff // .*
	// maxAffix bounds the text around the brackets, which is copied to each item.
	maxAffix = 32
)

// parseList returns nil if the text is no such list.
func parseList(text string) *nameList {
	if !utf8.ValidString(text) {
		return nil
	}
	l := &nameList{}
	text, l.caseless = strings.CutPrefix(text, "(?i)")
	items, rest := l.alternatives(strings.TrimPrefix(text, "^"))
	if inner, bracketed := strings.CutPrefix(rest, "("); bracketed && len(items) == 1 {
		before := items[0]
		items, rest = l.alternatives(strings.TrimPrefix(inner, "?:"))
		if !strings.HasPrefix(rest, ")") {
			return nil
		}
		var after string
		if after, rest = l.item(rest[1:]); (len(before)+len(after))*len(items) > maxAffix*max(len(items), 1000) {
			return nil
		}
		for i := range items {
			items[i] = before + items[i] + after
		}
	}
	if rest != "" && rest != "$" {
		return nil
	}
	l.exact = !l.caseless
	for _, item := range items {
		if at := strings.IndexByte(item, anyRest); at >= 0 && at < len(item)-1 {
			return nil
		}
		l.exact = l.exact && utf8.ValidString(item)
	}
	slices.Sort(items)
	if l.items = slices.Compact(items); !l.exact {
		l.branches = mostBranches(l.items, 0) - 1
	}
	return l
}

// alternatives reads items with bars between them, and returns the text that follows.
func (l *nameList) alternatives(text string) (items []string, rest string) {
	for more := true; more; text, more = strings.CutPrefix(text, "|") {
		var item string
		item, text = l.item(text)
		items = append(items, item)
	}
	return items, text
}

// item reads up to the first character that has another meaning than itself or a wildcard.
func (l *nameList) item(text string) (item, rest string) {
	b := make([]byte, 0, 64)
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		switch {
		case strings.HasPrefix(text, ".*"):
			b, size = append(b, anyRest), 2
		case strings.HasPrefix(text, ".+"):
			b, size = append(b, anyCharacter, anyRest), 2
		case c == '.':
			b = append(b, anyCharacter)
		case c == '\\' && len(text) > 1 && strings.IndexByte(`\.+*?()|[]{}^$-/:_@ `, text[1]) >= 0:
			b, size = append(b, text[1]), 2
		case strings.ContainsRune(`\+*?()|[]{}^$`, c):
			return string(b), text
		case l.caseless:
			b = utf8.AppendRune(b, foldCase(c))
		default:
			b = append(b, text[:size]...)
		}
		text = text[size:]
	}
	return string(b), ""
}

// foldCase returns the least of the characters that regexp takes for the same letter.
func foldCase(c rune) rune {
	if c < utf8.RuneSelf {
		return unicode.ToUpper(c)
	}
	least := c
	for other := unicode.SimpleFold(c); other != c; other = unicode.SimpleFold(other) {
		least = min(least, other)
	}
	return least
}

func (l *nameList) matches(value string) bool {
	if l.exact {
		_, found := slices.BinarySearch(l.items, value)
		return found
	}
	if l.caseless {
		value = strings.Map(foldCase, value)
	}
	return matchFrom(l.items, 0, value)
}

// matchFrom tells whether what follows the first depth bytes of some item matches the value. The items
// agree in those bytes, so one that ends there comes first, and those with a wildcard there come last.
func matchFrom(items []string, depth int, value string) bool {
	for ; len(items) > 0; depth, value = depth+1, value[1:] {
		last := byteAt(items[len(items)-1], depth)
		if last == anyRest || value == "" {
			return last == anyRest || len(items[0]) == depth
		}
		if last == anyCharacter {
			_, size := utf8.DecodeRuneInString(value)
			if matchFrom(withByte(items, depth, anyCharacter), depth+1, value[size:]) {
				return true
			}
		}
		items = withByte(items, depth, int(value[0]))
	}
	return false
}

// mostBranches returns how many ways [matchFrom] may go at once: at each byte, that of a dot and one other.
func mostBranches(items []string, depth int) int {
	for len(items) > 1 && byteAt(items[0], depth) == byteAt(items[len(items)-1], depth) {
		depth++
	}
	if len(items) == 1 {
		return 1
	}
	dotted, other := 0, 0
	for len(items) > 0 {
		b := byteAt(items[0], depth)
		alike := withByte(items, depth, b)
		if n := mostBranches(alike, depth+1); b == anyCharacter {
			dotted = n
		} else {
			other = max(other, n)
		}
		items = items[len(alike):]
	}
	return dotted + other
}

func byteAt(item string, depth int) int {
	if depth < len(item) {
		return int(item[depth])
	}
	return -1
}

// withByte returns the items that have a certain byte at some depth.
func withByte(items []string, depth, b int) []string {
	if first := byteAt(items[0], depth); first == byteAt(items[len(items)-1], depth) {
		return items[:len(items)*one(first == b)]
	}
	items = items[sort.Search(len(items), func(i int) bool { return byteAt(items[i], depth) >= b }):]
	return items[:sort.Search(len(items), func(i int) bool { return byteAt(items[i], depth) > b })]
}
