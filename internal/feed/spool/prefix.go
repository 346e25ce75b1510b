package spool

import (
	"context"

	"github.com/lacuna-archive/lacuna/client"
)

// The archive refuses a run whole. But its first readings may have waited in the spool when that was copied, so that the clone
// has them too. They belong to the name, and must not follow the others to another, where they would count a second time.

// savePrefixes saves of each of an agent's runs that has met a conflict as much as would have been, had its readings gone one by one.
// The refusal is then about the rest.
func (s *Spool) savePrefixes(ctx context.Context, l *loan, result client.WriteResult) {
	for i := range result.Refused {
		refusal := &result.Refused[i]
		if !s.cfg.OwnMachine || refusal.Run == nil || refusal.Code != client.CodeConflict {
			continue
		}
		run, entries := l.write.Runs[*refusal.Run], l.runs[*refusal.Run]
		first := func(n int) client.Write {
			part := run
			part.Times, part.Values, part.Scrapes = run.Times[:n], run.Values[:min(n, len(run.Values))], run.Scrapes[:min(n, len(run.Scrapes))]
			return client.Write{Archive: l.write.Archive, Runs: []client.Run{part}}
		}
		// Mostly the very first conflicts, so that is tried before the halves.
		saved, conflicting := 0, len(entries)
		for n := 1; saved+1 < conflicting; n = (saved + conflicting) / 2 {
			reply, err := s.client.Write(ctx, new(first(n)))
			switch {
			case err != nil:
				refusal.Code, refusal.Message, conflicting = client.CodeUnavailable, err.Error(), 0
			case len(reply.Refused) == 0:
				saved = n
			case reply.Refused[0].Code == client.CodeConflict:
				conflicting = n
			default:
				refusal.Code, refusal.Message, conflicting = reply.Refused[0].Code, reply.Refused[0].Message, 0
			}
		}
		if l.runs[*refusal.Run] = entries[saved:]; saved > 0 {
			s.mu.Lock()
			s.keep(s.savedOf(&loan{write: first(saved), sent: l.sent, runs: [][]lentEntry{entries[:saved]}}))
			s.mu.Unlock()
		}
	}
}
