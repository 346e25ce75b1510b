package expr

import (
	"context"
	"errors"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// The series of a meeting that has been cut short still share their lists.
func TestAnEvaluationThatEndsWhileItLooksForGuestsOnlyFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	e := (&Engine{}).newEvaluation(ctx, Request{})
	heads := vector{
		{Labels: labels.FromStrings("le", "1")},
		{Labels: labels.FromStrings("le", "2")},
		{unseen: opening(points.Only("le"), nil)},
	}
	_, err := e.guests(heads)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
