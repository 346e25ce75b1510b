package pool

import (
	"context"
	"fmt"
	"time"
)

const (
	// A command is run every usualPoll, or every interval if that is shorter, but for at most half of the time.
	usualPoll = 5 * time.Second
	// commandLimit is when it is given up.
	commandLimit = 30 * time.Second
)

// FromCommand returns the source of a pool whose roster a command prints. run returns the output of one that has succeeded.
func FromCommand(
	p *Pool, interval time.Duration, run func(ctx context.Context, command string) (string, error), machineNamed func(string) string, now func() time.Time,
) Source {
	var next time.Time
	return func(ctx context.Context) (Roster, error) {
		began := time.Now()
		if began.Before(next) {
			return Roster{}, ErrUnchanged
		}
		limited, cancel := context.WithTimeout(ctx, commandLimit)
		defer cancel()
		r := Roster{From: now().UnixMilli()}
		output, err := run(limited, p.Command)
		r.To, next = now().UnixMilli(), began.Add(max(min(usualPoll, interval), 2*time.Since(began)))
		r.Took = r.To - r.From
		if err != nil {
			return r, fmt.Errorf("its command has failed: %w", err)
		}
		r.Members, err = ParseMembers(output, machineNamed)
		return r, err
	}
}
