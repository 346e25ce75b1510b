package importer

import "strings"

// Many programs end the last row without a line end, and so does a file that was cut off. A cut leaves a field shorter.

// lengths are those of the fields that have ended rows so far.
type lengths struct {
	longest                      int
	fewestDecimals, mostDecimals int
}

func (l *lengths) add(text string) {
	if text == "" {
		return
	}
	decimals := decimalsOf(text)
	if l.longest == 0 {
		l.fewestDecimals = decimals
	}
	*l = lengths{max(l.longest, len(text)), min(l.fewestDecimals, decimals), max(l.mostDecimals, decimals)}
}

// admits tells whether a field is closed by a sign, has the decimals of all the others, or is as long as any.
func (l *lengths) admits(text string) bool {
	decimals := decimalsOf(text)
	isFixed := decimals == l.fewestDecimals && decimals == l.mostDecimals && decimals != 0 && decimals != 3 // three may be thousands
	isFull := l.longest > 0 && len(text) >= l.longest && decimals >= l.mostDecimals && !strings.HasSuffix(text, ".") && !strings.HasSuffix(text, ",")
	return strings.HasSuffix(text, "%") || isFixed || isFull
}

// decimalsOf counts the digits that follow the last point or comma, if nothing else does.
func decimalsOf(text string) int {
	at := strings.LastIndexAny(text, ".,")
	if at < 0 || !allDigits(text[at+1:]) {
		return 0
	}
	return len(text) - at - 1
}
