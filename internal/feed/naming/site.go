package naming

import (
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// Site holds the names of a site's machines. It is not safe for concurrent use.
type Site struct {
	told Told
	// byHost has the names by the part that all spellings share.
	byHost  map[string][]string
	sources map[source]bool
}

type source struct{ machine, metric string }

// NewSite takes the machines that the archive lists for a site.
func NewSite(told Told, machines []wire.Machine) *Site {
	s := &Site{told: told, byHost: map[string][]string{}, sources: map[source]bool{}}
	for _, machine := range machines {
		s.add(machine.Name)
		for metric := range machine.Streams {
			s.sources[source{machine.Name, metric}] = true
		}
	}
	return s
}

func (s *Site) add(name string) {
	if host := spellingOf(name).host; !slices.Contains(s.byHost[host], name) {
		s.byHost[host] = append(s.byHost[host], name)
	}
}

// Resolve returns the name under which a machine's readings of a metric are stored, and counts it among the site's
// from then on. Its error is a [*Clash].
func (s *Site) Resolve(given, metric string) (string, error) {
	name, stated := s.told.Name(given)
	if !stated && s.told.Alike != Distinct {
		switch others, known := s.otherSpellings(given, name, metric); {
		case len(others) == 0:
		case len(others) == 1 && !known && s.told.Alike == Same:
			name = others[0]
		default:
			return "", &Clash{Given: given, Name: name, Others: others, isOneOrOther: len(others) == 1 && !known}
		}
	}
	s.add(name)
	s.sources[source{name, metric}] = true
	return name, nil
}

// Spelling returns the site's only name that a given one may be, or what the rule makes of that. It adds none.
func (s *Site) Spelling(given string) string {
	name, stated := s.told.Name(given)
	if others, known := s.otherSpellings(given, name, ""); !stated && !known && len(others) == 1 {
		return others[0]
	}
	return name
}

// otherSpellings returns the other names under which the readings may belong, and whether the site has this one.
func (s *Site) otherSpellings(given, name, metric string) (others []string, known bool) {
	own := spellingOf(name)
	known = slices.Contains(s.byHost[own.host], name)
	for _, other := range s.byHost[own.host] {
		// Two that the archive has side by side are in doubt only if this would make both sources of a metric,
		// or if the readings have so far gone to the other.
		inDoubt := !known || s.sources[source{other, metric}] && (other == given || !s.sources[source{name, metric}])
		if other != name && inDoubt && own.mayBe(spellingOf(other)) {
			others = append(others, other)
		}
	}
	return others, known
}

// Clash says that a site has a machine whose name may be another spelling of a given one.
type Clash struct {
	// Name is what the rule makes of Given.
	Given, Name string
	Others      []string
	// isOneOrOther is set if saying that alike names are the same would settle it.
	isOneOrOther bool
}

// IfSame returns the arguments which say that the machine is the first of the others.
func (c *Clash) IfSame() []string {
	if c.isOneOrOther {
		return []string{"--alike", Same}
	}
	return []string{"--machine-name", c.Given + "=" + c.Others[0]}
}

func (c *Clash) Error() string {
	return fmt.Sprintf("%q would be stored as the machine %q, and the site also has %q, so totals could count it twice: "+
		"if they are one machine, give --machine-name %q, or --alike same for all such names; "+
		"if they are two, give --machine-name %q, or --alike distinct",
		c.Given, c.Name, c.Others[0], c.Given+"="+c.Others[0], c.Given+"="+c.Name)
}
