package cli

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type tokenBackdatingCmd struct {
	Span *client.Duration `arg:"" optional:"" help:"The new span, such as 30d. With 0s, only administrators may backdate."`
	Connection
}

func (c *tokenBackdatingCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	span := c.Span
	if span != nil {
		err = archive.SetBackdating(ctx, *span)
	} else {
		var times wire.Times
		span, err = &times.Backdating, archive.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times)
	}
	switch {
	case err != nil:
	case *span == 0:
		_, err = fmt.Fprintln(console.Out, "Only administrators may backdate.")
	default:
		_, err = fmt.Fprintf(console.Out, "A write token may date its sites' starts, terms and streams up to %v back.\n", *span)
	}
	return err
}
