// Package naming has the rule by which the importer and the relay name machines, and the check that
// keeps one machine from being stored under two spellings, and so from being counted twice.
package naming

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// Machine returns the name of the machine that a label or a field stands for: an address without its port.
// Anything else, such as a probed URL, stays whole.
func Machine(given string) string {
	host, port, err := net.SplitHostPort(given)
	if _, notPort := strconv.ParseUint(port, 10, 16); err != nil || notPort != nil || host == "" {
		return given
	}
	return host
}

// Values of [Told.Alike].
const (
	Same     = "same"
	Distinct = "distinct"
)

// Told is what the user has said about names.
type Told struct {
	// Names maps a name as it is given, with or without its port, to the name in the archive.
	Names map[string]string
	// Alike says whether other names that differ only in spelling are the Same machine, or Distinct ones.
	Alike string
	// KeepPort makes the port a part of the name.
	KeepPort bool
}

// ParseNames reads pairs of the form GIVEN=NAME, for [Told.Names].
func ParseNames(pairs []string) (map[string]string, error) {
	names := map[string]string{}
	for _, pair := range pairs {
		given, name, ok := strings.Cut(pair, "=")
		if _, twice := names[given]; !ok || twice || given == "" {
			return nil, fmt.Errorf("--machine-name %s: give GIVEN=NAME, once for each name", pair)
		}
		if err := wire.CheckName("machine", name); err != nil {
			return nil, fmt.Errorf("--machine-name %s: %w", pair, err)
		}
		names[given] = name
	}
	return names, nil
}

// Name returns a machine's name, as far as that is known without the archive, and whether the user has stated it.
func (t Told) Name(given string) (name string, stated bool) {
	name = given
	if !t.KeepPort {
		name = Machine(given)
	}
	for _, spelling := range []string{given, name} {
		if told, ok := t.Names[spelling]; ok {
			return told, true
		}
	}
	return name, false
}

// spelling is a name taken apart, without what does not bear on its meaning.
type spelling struct{ host, domain, port string }

func spellingOf(name string) (s spelling) {
	host := Machine(name)
	if host != name {
		s.port = name[strings.LastIndexByte(name, ':'):]
	}
	if address, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		s.host = address.Unmap().String()
		return s
	}
	s.host = strings.ToLower(host)
	if !strings.Contains(host, "/") { // in a path, a dot begins no domain
		s.host, s.domain, _ = strings.Cut(strings.TrimSuffix(s.host, "."), ".")
	}
	return s
}

// AreAlike tells whether two names may be one machine's.
func AreAlike(a, b string) bool { return spellingOf(a).mayBe(spellingOf(b)) }

// mayBe tells whether two names agree in every part that both have.
func (s spelling) mayBe(other spelling) bool {
	agree := func(a, b string) bool { return a == b || a == "" || b == "" }
	return s.host == other.host && agree(s.domain, other.domain) && agree(s.port, other.port)
}
