package query

import (
	"context"
	"io"

	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/wire"
)

// WriteWarnedReadings is [Service.WriteReadings] in JSON, which has room for warnings.
func (e *Service) WriteWarnedReadings(ctx context.Context, asker string, s wire.Selection, warnings []string, w io.Writer) error {
	return e.writeReadings(ctx, asker, s, &render.ReadingsWriter{W: w, Format: JSON, Warnings: warnings}, false)
}
