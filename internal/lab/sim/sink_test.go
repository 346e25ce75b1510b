package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestAPatientSinkOutwaitsOnlyAnOverload(t *testing.T) {
	overloaded := fmt.Errorf("%w, after: %w", context.DeadlineExceeded, &client.Error{Code: client.CodeOverloaded})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		ctx     context.Context
		replies []error
	}{
		{t.Context(), []error{overloaded, overloaded, nil}},
		{t.Context(), []error{overloaded, io.EOF}},
		{ended, []error{overloaded}},
	} {
		calls := 0
		sink := Sink(func(context.Context, *client.Write) error { calls++; return c.replies[calls-1] })
		if err := sink.Patiently(c.ctx, nil); calls != len(c.replies) || !errors.Is(err, c.replies[calls-1]) {
			t.Errorf("after %d of the replies %v: %v", calls, c.replies, err)
		}
	}
}
