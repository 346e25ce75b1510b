package selection

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// presets has the pattern and the limits of each selector. The limits hold on any machine.
var presets = map[string][][2]string{
	"node_exporter": {
		{"up|(node|process)_.+"},
		{"(node|process)_.+_total|node_(memory|filesystem|procs)_.+", ",min=0"},
		{"node_load[0-9]+|node_memory_(Mem|Swap)[A-Za-z]+_bytes", ",min=0,max_series=1"},
	},
	"slurm": {
		{"up|slurm_.+"},
		{"slurm_((account|user|partition)_)?(cpus|gpus|jobs|nodes|queue)(_.+)?", ",min=0"},
	},
}

// Expand returns the selectors of the flags --preset, each a name and perhaps matchers.
func Expand(specs []string) (selectors []string, _ error) {
	for _, spec := range specs {
		name, matchers, narrowed := strings.Cut(spec, "{")
		preset := presets[strings.TrimSpace(name)]
		if !narrowed {
			matchers = "}"
		}
		if preset == nil || !strings.HasSuffix(matchers, "}") {
			return nil, fmt.Errorf(`--preset %s: give one of %s, perhaps with matchers, such as slurm{job="slurm"}`,
				spec, strings.Join(slices.Sorted(maps.Keys(presets)), " and "))
		}
		for _, s := range preset {
			selectors = append(selectors, fmt.Sprintf("{%s=~%q,%s%s", NameLabel, s[0], matchers, s[1]))
		}
	}
	return selectors, nil
}
