package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

type unchangedInventory struct{ Inventory }

func (unchangedInventory) Refresh(context.Context) (*inventory.Snapshot, error) { return nil, nil }

// If the leader dies in the middle of a retirement, it takes a few seconds to elect one that decides it.
func TestAWriteOutlastsAnElectionThatHoldsUpARetirement(t *testing.T) {
	s := &Service{inventory: unchangedInventory{}}
	if err := s.awaitOutcome(t.Context(), time.Now().Add(-4*time.Second)); err != nil {
		t.Errorf("after four seconds: %v", err)
	}
	if err := s.awaitOutcome(t.Context(), time.Now().Add(-time.Minute)); err == nil {
		t.Error("it still waits after a minute")
	}
}
