package wire

import (
	"maps"
	"slices"
	"strings"
)

// OwnLabels is the one reserved name that a target's labels may have. Its value lists, with commas between them, the labels that
// the target's series do not take from their machine: they keep their own values, or the target's. It needs [DatedFeatures].
const OwnLabels = "__own__"

// WithOwnLabels returns a target's labels with [OwnLabels] set to some names, or without it if there are none.
func WithOwnLabels(labels map[string]string, names ...string) map[string]string {
	if len(names) == 0 && labels[OwnLabels] == "" {
		return labels
	}
	all := map[string]string{}
	maps.Copy(all, labels)
	delete(all, OwnLabels)
	if len(names) > 0 {
		all[OwnLabels] = strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ",")
	}
	return all
}
