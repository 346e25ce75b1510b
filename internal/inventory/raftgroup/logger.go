package raftgroup

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/hashicorp/go-hclog"
)

// newLogger passes Raft's messages on at debug level. It logs every retry to a node that is down
// as an error, while the transport and the keeper report such things once.
func newLogger(log *slog.Logger) hclog.Logger {
	l := hclog.NewInterceptLogger(&hclog.LoggerOptions{Output: io.Discard, Level: hclog.Off})
	l.RegisterSink(sink{log})
	return l
}

type sink struct{ log *slog.Logger }

func (s sink) Accept(_ string, level hclog.Level, message string, args ...any) {
	s.log.Debug("raft: "+message, "severity", level, "details", details(args))
}

type details []any

func (d details) LogValue() slog.Value { return slog.StringValue(fmt.Sprint([]any(d))) }
