package wire

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxNameBytes limits the name of a machine, site, metric, label or token.
const MaxNameBytes = 255

// CheckName checks the name of a machine, site, metric or token. What names the thing in the error.
func CheckName(what, name string) error {
	if name == "" {
		return fmt.Errorf("%s is empty; give one", what)
	}
	return CheckText(what, name, MaxNameBytes)
}

// CheckText checks that text is printable and has at most limit bytes.
func CheckText(what, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes, limit %d; shorten it", what, len(text), limit)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s %q has control characters or is not UTF-8; use printable text", what, text)
	}
	return nil
}
