package wire

import (
	"fmt"
	"strings"
)

// A whole reading may have been taken under another description than its term has, as for other selectors. It is then stored in a
// substitute: a source of the same machine that has that description, and counts in no question until a correction takes it in.

const (
	substituteInfix  = asideSuffix + "/"
	substituteDigits = 8
)

// Substitute is what the name of such a source says.
type Substitute struct {
	// For names the stream or the target in whose place it counts.
	For string
	// Streams names the streams whose metrics a target had taken over when it was scraped.
	Streams []string
}

// Name returns the substitute's name, given a hash of its description, or "" if that would be too long.
// The substitute of a stream is a replacement, and that of a target is a target that is set aside.
func (s Substitute) Name(hash uint64) string {
	name := fmt.Sprintf("%s%016x/%s", ReplacementPrefix, hash, s.For)
	if IsTarget(s.For) {
		name = strings.Join(append([]string{fmt.Sprintf("%s%s%08x", s.For, substituteInfix, hash>>32)}, s.Streams...), ",")
	}
	if _, is := ParseSubstitute(name); !is || len(name) > MaxNameBytes {
		return ""
	}
	return name
}

// ParseSubstitute reads the name of a source, and tells whether it is a substitute.
func ParseSubstitute(name string) (_ Substitute, is bool) {
	if IsReplacement(name) {
		_, metric, _ := strings.Cut(name[len(ReplacementPrefix):], "/")
		return Substitute{For: metric}, metric != "" && !IsTarget(metric) && !IsReplacement(metric)
	}
	target, rest, _ := strings.Cut(name, substituteInfix)
	hash, streams, hasStreams := strings.Cut(rest, ",")
	if !IsTarget(target) || len(hash) != substituteDigits || !isHexadecimal(hash) {
		return Substitute{}, false
	}
	if !hasStreams {
		return Substitute{For: target}, true
	}
	return Substitute{For: target, Streams: strings.Split(streams, ",")}, true
}

// IsSubstitute tells whether a source has such a name.
func IsSubstitute(name string) bool {
	_, is := ParseSubstitute(name)
	return is
}

func isHexadecimal(text string) bool { return strings.Trim(text, "0123456789abcdef") == "" }

// TakeIn is the body of POST /v1/corrections/take-in. It has the substitutes of some machines count wherever they are whole,
// and the sources in whose place they count have only holes.
type TakeIn struct {
	Match string `json:"match,omitempty"`
	// Preview changes nothing, and gives the entries that would be made.
	Preview bool `json:"preview,omitzero"`
}
