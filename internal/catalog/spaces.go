package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// checkSpaces refuses new text with a space at either end: "north " looks like "north" everywhere,
// and would be a second site for good. Text that the inventory has already goes on working.
func (s *Catalog) checkSpaces(in *wire.Machine) error {
	padded := func(text string) bool { return text != strings.TrimSpace(text) }
	refuse := func(what, text string) error {
		return wire.Invalidf("machine %q: %s %q has a space at its beginning or end; write %q",
			in.Name, what, text, strings.TrimSpace(text))
	}
	switch {
	case padded(in.Name) && s.Machine(in.Name) == nil:
		return refuse("the name", in.Name)
	case padded(in.Site) && s.sites[in.Site] == nil:
		return refuse("the site", in.Site)
	}
	for metric := range maps.Keys(in.Streams) {
		if padded(metric) && s.metricIDs[metric] == 0 {
			return refuse("the metric", metric)
		}
	}
	for name, value := range in.Labels {
		if padded(value) && !s.hasLabel(name, value) {
			return refuse("the value of label "+name, value)
		}
	}
	return nil
}

func (s *Catalog) hasLabel(name, value string) bool {
	return slices.ContainsFunc(s.slices, func(slice *Slice) bool {
		return slices.ContainsFunc(slice.postings(name), func(p posting) bool { return p.value == value })
	})
}
