package scan

import (
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func spell(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }

// CheckKept refuses a range that begins before the oldest kept day.
func CheckKept(from, horizon int64) error {
	if from >= horizon {
		return nil
	}
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"the range begins at %s, before the oldest kept day: begin at %s (%d in Unix milliseconds) or later",
		spell(from), spell(horizon), horizon)
}

// checkHeld refuses a level that may rest on a reading of a source from before the oldest kept day. The question
// reads from some time before its range.
func checkHeld(from, before int64, s *catalog.Source, snapshot *inventory.Snapshot) error {
	earliest := s.LevelKeptFrom(snapshot.HorizonOf(s.Metric)) + before
	if from >= earliest {
		return nil
	}
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"the level of %q at %s may be that of a reading from before the oldest kept day: begin at %s (%d in Unix milliseconds) or later",
		s.Machine.Name, spell(from), spell(earliest), earliest)
}
