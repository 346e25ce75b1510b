package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/model"
)

// HeldSources returns the sources of which the replicas in a folder have any fact, confirmed or not. They must not be open.
func HeldSources(disk vfs.FS, dir string, m *marker.Marker, cores int, logger *slog.Logger) ([]model.SourceID, error) {
	var work sync.WaitGroup
	e, err := engine.Open(engine.Config{
		FS: disk, Dir: dir, Marker: m, Tuning: tuning(cores), Go: work.Go, Random: rand.Uint64, Logger: logger,
		Send: func(string, bool, []byte) {}, Revision: func() uint64 { return 0 },
	})
	if err != nil {
		return nil, err
	}
	e.Stop()
	work.Wait()
	held, err := e.HeldSources()
	return held, errors.Join(err, e.Close())
}

// IsOldCopy tells whether the replicas in a folder are an earlier copy of those that the marker knows. They must not be open.
func IsOldCopy(disk vfs.FS, dir string, m *marker.Marker) bool { return engine.IsOldCopy(disk, dir, m) }
