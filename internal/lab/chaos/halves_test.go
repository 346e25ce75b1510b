package chaos

import (
	"flag"
	"path/filepath"

	_ "github.com/lacuna-archive/lacuna/internal/base/temptest"
)

var half = flag.Int("half", 0, "play only half 1 or 2 of the kept lists. Without -run that is 1, and package secondhalf plays the others")

func keptLists(pattern string) (paths []string) {
	all, _ := filepath.Glob(pattern)
	chosen := *half
	if chosen == 0 && flag.Lookup("test.run").Value.String() == "" {
		chosen = 1
	}
	for i, path := range all {
		if chosen == 0 || chosen == 1+i%2 {
			paths = append(paths, path)
		}
	}
	return paths
}
