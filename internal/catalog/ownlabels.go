package catalog

import (
	"fmt"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// keepsOwn tells whether the series of a target do not take a label from their machine.
func (t *Target) keepsOwn(name string) bool {
	for own := range strings.SplitSeq(fixedIn(t.Labels, wire.OwnLabels), ",") {
		if own == name {
			return true
		}
	}
	return false
}

func validateTargetLabel(name, value string) error {
	if name != wire.OwnLabels {
		return validateLabel(name, value)
	}
	for own := range strings.SplitSeq(value, ",") {
		if own == SiteLabel || own == MachineLabel {
			return fmt.Errorf("%s cannot name %s, which every series takes from its machine", name, own)
		}
		if err := validateLabel(own, value); err != nil {
			return fmt.Errorf("%s lists names of labels, with commas between them: %w", name, err)
		}
	}
	return nil
}
