package importer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
)

// names turns the machines of the files into those of the archive.
type names struct {
	site *naming.Site
	// stored has the archive's name for each that was given, and given the first that became each of the archive's.
	stored, given map[string]string
}

func newNames(site *naming.Site) *names {
	return &names{site: site, stored: map[string]string{}, given: map[string]string{}}
}

func (n *names) of(given string, o *Options) (string, error) {
	if name, ok := n.stored[given]; ok {
		return name, nil
	}
	given = strings.Clone(given)
	name, err := n.site.Resolve(given, o.Metric)
	if clash := (*naming.Clash)(nil); errors.As(err, &clash) {
		same := clash.IfSame()
		return "", (&Question{error: err}).answer("they are one machine", same[0], same[1]).
			answer("they are two", "--alike", naming.Distinct)
	}
	if first, taken := n.given[name]; taken && o.Naming.Alike != naming.Same {
		_, statedFirst := o.Naming.Name(first)
		if _, stated := o.Naming.Name(given); !stated && !statedFirst {
			return "", ask("%q and %q differ only in the port, so both would be stored as %q: give --alike same or --keep-port", first, given, name).
				answer("they are one machine", "--alike", naming.Same).answer("they are two", "--keep-port", "")
		}
	}
	n.stored[given], n.given[name] = name, cmp.Or(n.given[name], given)
	return name, nil
}

// changes gives an example of the names that are not stored as the files have them, if there are any.
func (n *names) changes() []string {
	count, example := 0, ""
	for given, name := range n.stored {
		if given != name {
			count, example = count+1, min(cmp.Or(example, given), given)
		}
	}
	if count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%q is stored as %q (names changed: %d)", example, n.stored[example], count)}
}
